# A restore reverted `room follow` and brought back expired text

**Found by** a model that reproduced the known limits on real processes, and one that tested upgrades.

**How it showed.** A camp that had switched to all messages skipped normal ones for good after a restore. An old backup showed a withdrawn order as valid, because the withdrawal had expired.

**Cause.** Neither the setting nor the progress of retention was carried over.

**Fix.** A restore copies the setting from a later state, and deletes what the previous database had expired.

**Cost.** Only expiry since the upgrade to schema version 4 is known.

**Tests.** `restore_keeps_choice_of_followed_messages_and_deletes_expired_text` in the server's `tests/recovery/pages.rs`.
