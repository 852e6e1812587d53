# A sync without a limit skipped the start of a new direct room

**Found by** a second model that tested the clients independently.

**How it showed.** Of 15 messages between two syncs, the client got the last 10.

**Cause.** Each new room got an initial timeline.

**Fix.** A new private room's timeline goes back far enough to have every entry since the previous sync. A first fix appended those in order of
arrival, which the audit rejected, since that timeline must be in history order.

**Cost.** None.

**Tests.** `sync_without_a_limit_has_every_message_of_a_new_direct_room` in the daemon's `matrix_sync.rs`.
