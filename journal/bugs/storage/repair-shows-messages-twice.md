# Clients got messages twice after a repair

**Found by** a model that tested storage independently.

**How it showed.** A cursor from before damage to the messages and their index was accepted, and 20 messages followed it again, unmarked.

**Cause.** Their timeline rows were deleted, and they returned at new positions.

**Fix.** Such a repair invalidates all cursors, and the messages return marked `recovered`. Since a message [keeps its position](damaged-message-loses-its-position.md) without its index, this applies only if its timeline row is lost too.

**Cost.** Clients read their rooms again.

**Tests.** `messages_whose_ids_were_lost_invalidate_cursors_and_return_as_recovered` in the store's `reconciliation.rs`.
