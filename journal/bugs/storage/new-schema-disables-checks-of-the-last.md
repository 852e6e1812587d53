# A new schema version disabled the checks of the previous one

**Found by** the fixture of 0.3.0, before any release.

**How it showed.** Once schema 5 added columns to `tokens`, a restore over a database of 0.3.0 took that table for outdated, revoked every token and locked
every password. Reading the code then showed the opposite mistake: such a database's digests and change count were not checked, and the upgrade accepted any rows.

**Cause.** Digests and the change count came with schema 4, and five conditions said "the current version" where they meant "4 or later".

**Fix.** They name the first version with digests. A migration carries over whether each table matched: one that did gets a new digest, and an outdated one stays outdated.
The first fix did that for `tokens` alone, and would have failed again with the next added column.

**Tests.** The three `version_4` tests of the store's `upgrade.rs`, and `unsent_messages_and_private_rooms_of_each_release_survive_upgrade_and_restore`.
