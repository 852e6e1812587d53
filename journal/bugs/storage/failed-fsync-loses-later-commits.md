# Commits after a failed fsync were not durable

**Found by** a model that tested storage independently.

**How it showed.** On XFS a kill lost 10 sends that were acknowledged after the disk had recovered. On ext4 the server never resumed.

**Cause.** The failed record stayed in the chain, and was written again from the page cache, which the kernel may drop after a failed fsync.

**Fix.** A failed commit truncates the log to where its handle's unsynced records start. Other processes notice by comparing the last record's header. Reading SQLite's use of the VFS showed two more faults. A checkpoint's fsync, which has no write lock, could append the frames of a rolled-back transaction. A writer whose index ended at damage could overwrite committed records. Both are now refused, and neither has a test.

A kill before that truncation left the record in the kernel's cache, where the next start found it valid. A start closes the database once, which checkpoints it, but not while a command has it open. Each start now requests the checkpoint. That also erases text which was withdrawn just before a kill.

**Cost.** One checkpoint after a crash, so the compact log stays the default.

**Tests.** `sends_after_failed_fsync_survive_crash` and `sends_after_crash_do_not_depend_on_the_log_from_before_it` in the server's `tests/disk_faults`.
