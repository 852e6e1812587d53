# After the restore of a backup older than the retention, a camp never showed its own messages again

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** Its new messages stayed previews, it was catching up for ever, and it declared the same messages lost every 5 minutes.

**Cause.** The restore deletes what has expired in the replaced database, which was itself a fix. That put an own log's `expired_end` beyond its `shown_end`. No supplier covers that range for an origin, and a declared gap had no effect below `expired_end`.

**Fix.** The range becomes a gap that users do not see, so the timeline passes it and its room records are still requested. A declared gap now applies wherever the timeline has not passed. A log that began after the backup waits for its header, and is not given a second one.

**Tests.** `own_text_that_has_expired_since_the_backup_holds_back_no_new_message` in the server's `tests/recovery/restores.rs`.
