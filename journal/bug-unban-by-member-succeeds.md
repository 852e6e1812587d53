# An unban in a private room answered 200 to any member

**Found by** a model that tested the clients independently.

**How it showed.** After an unban, the HTTP API still listed the user as `removed`, and a member who was no administrator got 200 too.

**Cause.** In a private room the request did nothing, without a check.

**Fix.** Only an administrator gets 200. It still changes nothing: Matrix shows a removed user as having left, and in Matrix too an unbanned user needs an invitation to an invite-only room.

**Rejected.** Inviting the user, which would give a camp the room's key and history although nobody had asked for that.

**Test.** `only_an_administrator_can_unban_in_a_private_room` in the daemon's `matrix_sync.rs`.
`known_issue_unban_in_a_private_room_leaves_its_user_removed` shows the rest.
