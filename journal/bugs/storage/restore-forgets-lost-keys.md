# A retry was saved again after a repair and a restore

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** A repair lost idempotency keys and no message. An earlier backup was then restored, and a retry with its valid token was saved as a second message.

**Cause.** That repair [marks the texts](retry-after-repair.md) whose keys it has lost. The restore discarded those texts with their marks, and they returned unmarked.

**Fix.** If the replaced database has a marked text, the restore records that a token [may have outlasted a key](retry-after-repair-of-its-message.md).

**Test.** `restore_remembers_the_keys_that_a_repair_has_lost` in the server's `tests/recovery/restores.rs`.
