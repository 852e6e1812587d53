# A deleted or truncated write-ahead log was not noticed

**Found by** a model that reproduced the known limits on real processes. A model that retested the first fix found the copied directory.

**How it showed.** Acknowledged sends were gone after a kill, with no gap, notice or warning.

**Cause.** Nothing outside the log said how long it was, so the loss looked like a torn write.

**Fix.** Every transaction raises a change count in the database, and the file `change-count` repeats it after the commit, with a random tag
of the database. A database whose count is below the file's has lost commits. The file is synced before a send or a change of access is
confirmed. A commit of other servers' messages only writes it, since those are fetched again anyway.

**Failed attempts.** The first version recorded the compact log's length and the database's inode, without an fsync. It missed a copied
directory, SQLite's own log and a power cut. Extending it to SQLite's own log was rejected: another SQLite program may checkpoint and
delete that log, which would have looked like a loss and locked every password.

**Cost.** A second fsync for each batch of sends. It follows the transmission, so it delays the client's answer and not the delivery.
If the file is lost together with the log's end, the directory is that of an earlier moment, and only a neighbour can reveal that.

**Tests.** `log_that_has_lost_its_end_is_reported_and_repaired`, `lost_commit_of_a_command_is_reported` and
`checkpoint_by_other_sqlite_program_is_no_loss` in the store's `compact_log.rs`, and `change_count_is_durable_before_a_send_is_confirmed`
in the server's `tests/disk_faults`.
