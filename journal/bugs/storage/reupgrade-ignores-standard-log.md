# A second upgrade ignored the write-ahead log of 0.1.0

**Found by** a model that tested storage independently.

**How it showed.** After an upgrade, the documented way back, a kill and another upgrade, 10 of 11 acknowledged messages were gone.

**Cause.** The restore of 0.1.0 leaves the compact log in place, and its mere existence selected it.

**Fix.** A compact log is set aside if SQLite's own log has content, or if the database has schema version 2 and no guard directory.

**Cost.** None.

**Tests.** `leftover_compact_log_does_not_hide_standard_log` in the store's `compact_log.rs`.
