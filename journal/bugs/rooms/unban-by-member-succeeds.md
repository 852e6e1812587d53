# An unban in a private room answered 200 to any member

**Found by** a model that tested the clients independently.

**How it showed.** After an unban, the HTTP API still listed the user as `removed`, and a member who was no administrator got 200 too.

**Cause.** In a private room the request did nothing, without a check.

**Fix.** Only an administrator gets 200. [A later fix](unban-keeps-user-removed.md) made it end the removal.

**Rejected.** Inviting the user, which would give a camp the room's key and history although nobody had asked for that.

**Test.** `only_an_administrator_can_unban_in_a_private_room` in the daemon's `matrix_sync.rs`.
