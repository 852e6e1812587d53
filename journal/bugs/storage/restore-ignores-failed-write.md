# A restore on a nearly full disk succeeded, and dropped what it should keep

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** The disk had room for the backup's copy, but not for the later state. The restore exited with 0. A disabled user was enabled again, and a withdrawn order was valid. One failed write had the same effect.

**Cause.** Every error other than a failed read counted as damage of the replaced database, which costs only what depends on it.

**Fix.** A failure of the disk or the host is never damage. After a failed write the restore ends before it has replaced anything, also with `--discard-unsent`.

**Failed attempts.** The first version missed the write with which SQLite opens the replaced database. The test found that.

**Test.** `restore_fails_or_keeps_the_later_accounts_whichever_write_fails` in the server's `tests/disk_faults/main.rs`.
