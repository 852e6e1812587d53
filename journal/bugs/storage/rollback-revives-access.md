# A rollback revived passwords, disabled users and tokens

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** Old passwords worked after a detected rollback and after the repair of a log. A kill right after the detection kept revoked tokens for good. An image from before the first catch-up revoked nothing.

**Cause.** The revocation followed in a later transaction, from a flag in memory, and covered only tokens. A database that was recovering excused every rollback.

**Fix.** The transaction that learns of the loss also revokes. The database records its own logs, and a lost record that extends or names one of them proves that it is an old image. That locks the passwords too. A disk's first header names its first log, even an empty one.

An image from before the first start, or of a freshly restored server, has no such log. So the creation and each restore draw the ID of a *marker*, a log that stays empty, and the next header names it if the database has accounts. The image itself starts under a new ID, as before.

**Memberships of open rooms.** The image's stay. They are no access: nobody can sign in until the operator acts, and any user may then join any open room that has not removed that user. A removal is a record, and returns from the neighbours. Ending them all would lose confirmed joins and protect nothing.

**Failed attempts.** Locking on every unexpected rollback locked a whole camp out when a neighbour returned late with messages of an earlier disk, as a model that retested the fixes for storage showed. The sweep then found that a kill could hide the proof, and that a restore over an old image excused it. Another retest showed two false proofs after a restore: the rest of a backup's log that had no header yet, and any own log when the replaced database's state was unreadable. Using the drawn ID for the first real log was rejected, since the image would write other messages under the same IDs. The wall clock cannot give the proof, since a replaced computer may start with any time.

**Cost.** After such a rollback nobody can sign in until the operator acts. About 6 bytes in one header, and one empty log at each server, for a disk whose first start sent nothing. The marker costs the same again for each new or restored disk that has accounts.

**Tests.** `restored_log_without_header_locks_no_password_again`, `revoked_access_survives_no_sequence_of_steps`, `kill_after_any_commit_drops_neither_revocation_nor_notice`, `image_from_before_first_catch_up_returns_no_access`, `image_from_before_first_start_returns_no_access`, `image_of_freshly_restored_server_returns_no_access` and `accounts_from_before_first_start_of_replaced_disk_keep_their_access` in the server's `tests/recovery/access.rs`.
