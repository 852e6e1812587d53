# A restore took older accounts for the current ones

**Found by** a model that tested storage independently, and one that tested upgrades.

**How it showed.** After restoring an older backup and then a newer one, a user who was disabled in the newer one could sign in. Any database of 0.1.0 counted as a later state of any of its backups.

**Cause.** A counter decided which copy was later, and revoking tokens raised it on the older branch too.

**Fix.** Each change of access draws a random tag, and a later state must have the backup's last one. Between two branches, disabled users and ended memberships of both hold. Databases of 0.1.0 must share a token, a password hash or a cursor tag.

**Failed attempts.** A model that retested the fixes for storage found two faults in the first version. One damaged table discarded the whole carry-over, so each step now stands alone. The memberships of accounts that a repair had lost counted as ended.

**Cost.** One row for each change of access. Two databases of schema version 3 are still compared by their counters.

**Tests.** `later_backup_after_earlier_one_has_its_own_accounts_and_the_restrictions_of_both`, `restore_keeps_accounts_beside_damaged_table` and `restore_returns_memberships_of_accounts_that_repair_has_lost` in the store's `recovery.rs`, and `revoked_access_survives_no_sequence_of_steps` in the server's `tests/recovery/access.rs`.
