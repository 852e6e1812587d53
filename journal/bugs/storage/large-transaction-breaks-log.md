# A large transaction could write a malformed record to the compact log

**Found by** the model that added a trigger to the table `messages`, which made an existing test fail.

**How it showed.** A transaction of over a megabyte failed with "disk I/O error", after it had appended a record that no reader accepts.

**Cause.** The log appends its pending segments once there are 512, and assumed that SQLite writes a frame's header before its page. SQLite 3.55 writes the page first. If an odd
number of pages had been written again, the record ended with a page whose header it skipped.

**Fix.** It does not append between a new frame's page and its header.

**Tests.** `large_transaction_commits_whichever_segment_fills_a_record` in the store's `compact_log.rs`.
