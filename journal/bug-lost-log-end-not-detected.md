# A deleted or truncated write-ahead log was not noticed

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** Acknowledged sends were gone after a kill, with no gap, notice or warning.

**Cause.** Nothing outside the log said how long it was, so the loss looked like a torn write.

**Fix.** The file `log-length` records the durable length after each commit, without an fsync of its own, and is cleared durably before each truncation.

**Cost.** One cached write for each commit and one fsync for each truncation. After a power cut the file may lag by the kernel's writeback delay. SQLite's own log has no such record.

**Tests.** `log_that_has_lost_its_end_is_reported` in the store's `compact_log.rs`.
