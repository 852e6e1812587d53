# A repair lost unsent messages without a gap or a notice

**Found by** the sweep of damaged pages, once its check no longer counted the neighbour's notice of its own disk loss.

**How it showed.** With one page each of `messages` and `timeline` damaged, three acknowledged messages vanished silently at their origin.

**Cause.** The index named the lost messages, so no notice seemed needed. But their gaps take the place of their timeline rows, which were lost too.

**Fix.** An own lost message that has no timeline row, and is not known to be forwarded, causes a notice of a disk loss.

**Test.** `every_pair_of_protocol_tables_is_repaired_without_losing_readable_facts` in the server's `tests/recovery/pages.rs`. The sweeps also have signed rooms now, and fail on a gap or a notice if nothing was destroyed.
