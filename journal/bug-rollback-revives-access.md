# A rollback revived passwords, disabled users and tokens

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** Old passwords worked after a detected rollback and after the repair of a log. A kill right after the detection kept revoked tokens for good. An image from before the first catch-up revoked nothing.

**Cause.** The revocation followed in a later transaction, from a flag in memory, and covered only tokens. A database that was recovering excused every rollback.

**Fix.** The transaction that learns of the loss also revokes. The database records its own logs, and a lost record that extends or names one of them proves that it is an old image. That locks the passwords too. A disk's first header names its first log, even an empty one.

**Failed attempts.** Locking on every unexpected rollback locked a whole camp out when a neighbour returned late with messages of an earlier disk, as a model that retested the fixes for storage showed. The sweep then found that a kill could hide the proof, and that a restore over an old image excused it. Another retest showed two false proofs after a restore: the rest of a backup's log that had no header yet, and any own log when the replaced database's state was unreadable. The wall clock cannot give the proof, since a replaced computer may start with any time.

**Cost.** After such a rollback nobody can sign in until the operator acts. About 6 bytes in one header, and one empty log at each server, for a disk whose first start sent nothing. An image from before the very first start is not recognized.

**Tests.** `restored_log_without_header_locks_no_password_again`, `revoked_access_survives_no_sequence_of_steps`, `kill_after_any_commit_drops_neither_revocation_nor_notice` and `image_from_before_first_catch_up_returns_no_access` in the server's `tests/recovery/access.rs`.
