# A restore did not return the memberships that a repair had lost

**Found by** a model that tested the operator's procedures independently.

**How it showed.** After damage to `room_members`, a repair and the documented restore, the users were still in no open room.

**Cause.** The repaired database counted as a later state, so its incomplete table replaced the backup's.

**Fix.** The repair records the loss. A restore then adds each membership of the backup whose user has not left that room since.

**Test.** `restore_returns_memberships_that_a_repair_has_lost_and_keeps_later_leaves` in the store's `recovery.rs`.
