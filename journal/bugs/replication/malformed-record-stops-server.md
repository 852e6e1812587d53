# A record that skipped a segment kept the server from starting

**Found by** a model that fixed how a large transaction is split into records, and asked what becomes of the logs that already have such a record.

**How it showed.** From reading, and then in the test: after a crash, every start and every repair failed on that log.

**Cause.** The running server had failed that transaction and appended further commits. A new process took the record for damage, although its checksum was valid.

**Fix.** Reading the log skips the page without a frame header, as the writer had.

**Test.** `record_of_previous_release_that_skips_a_segment_is_passed` in the store's `compact_log.rs`.
