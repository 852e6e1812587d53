# A removed user kept a camp in an open room

**Found by** a model that tested rooms independently on real processes.

**How it showed.** A camp stayed in an open room, and carried its traffic, although its only remaining user was removed.

**Cause.** The server counted that user's local membership.

**Fix.** It leaves once all of its users in the room are removed, and joins again if one of them is invited back.

**Cost.** None.

**Tests.** `server_leaves_open_room_whose_remaining_users_are_removed` in the daemon's `room_accounts.rs`.
