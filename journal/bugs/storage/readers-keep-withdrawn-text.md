# Busy readers kept withdrawn text in the write-ahead log

**Found by** a model that tested the server under stress.

**How it showed.** With three clients reading pages, the text was still on disk 30 s after its withdrawal.

**Cause.** The truncation waited 3 ms for readers, and some reader always took longer.

**Fix.** The timeout doubles after each failure, up to 512 ms, and the interval between attempts grows with it.

**Cost.** While a long reader such as a backup blocks a truncation, the node pauses for up to half a second in every five.

**Tests.** `overlapping_readers_do_not_postpone_truncation_for_ever` in the store's `compact_log.rs`.
