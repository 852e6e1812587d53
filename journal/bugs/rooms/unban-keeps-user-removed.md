# An unban in a private room left its user removed

**Found by** a model that tested the clients independently.

**How it showed.** After status 200 for an unban, the HTTP API still listed the user as `removed`.

**Cause.** Only an invitation could end a removal, and an unban must not give the user's camp the room's key and history. So it did nothing.

**Fix.** It adds a mark with the tag of each removal that its author knows. Such a removal counts as a leave, and a later or concurrent one still counts as a removal.
Like other changes of an administrator who was removed meanwhile, it is undone.

**Rejected.** Cancelling the removal and adding a leave. Every release takes a cancelled exit for an invitation, and only a removal forces a new key while its camp stays in the room.

**Cost.** A server of 3ade0ca passes the mark on, and lists the user as removed until its upgrade.

**Tests.** `unban_in_a_private_room_ends_the_removal_without_an_invitation` in the daemon's `matrix_sync.rs`, and the directory's `unban_gives_no_access_and_is_undone_if_its_author_was_removed`.
