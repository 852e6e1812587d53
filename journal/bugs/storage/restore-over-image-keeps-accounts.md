# A restore over an old image kept that image's accounts

**Found by** a model that tested the operator's procedures independently.

**How it showed.** With no change of an account between an image and a later backup, a restore over that image kept the current users. A user who was disabled afterwards signed in again. If the image was of a running server, no warning ever came.

**Cause.** Equal histories of access counted as a later state. The image's last log was then expected to return, however long it was.

**Fix.** A database whose change count is below the backup's is not a later state. A restore records how long the replaced database's own logs were, and a further message of one proves a rollback.

**Failed attempts.** The first version needed two records that an image of an earlier release lacks, as a retest showed. Such a database is now compared by its last row ID, and the log of its last own message counts as one that it wrote.

**Cost.** An image that is newer than the backup still looks current until a neighbour answers, as it does without a restore.

**Tests.** `restore_over_image_of_earlier_release_keeps_no_access` in the store's `upgrade.rs`, and `restore_over_image_with_the_accounts_of_the_backup_returns_no_access` in the server's `tests/recovery/access.rs`.
