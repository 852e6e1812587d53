# A seeded room named `seeded-0` got the messages for another room's `path_id`

**Found by** a third model that tested the clients independently.

**How it showed.** A message to the `path_id` of `operations` got 201, and appeared in the other room.

**Cause.** A seeded room's name takes precedence over an identifier, and the federation file allows any name.

**Fix.** A `path_id` has as many leading zeros as it needs to differ from every seeded name. If such a room is added later, a client has to list its rooms again, as the page does.

**Rejected.** Giving the identifier precedence, which would redirect the programs that already use that name.

**Tests.** `path_id_selects_its_room_although_a_seeded_room_is_named_like_one` in the daemon's `names.rs`.
