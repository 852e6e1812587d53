# A seeded room captured a private room's name

**Found by** a model that tested the operator's tools independently.

**How it showed.** After an open room "medical" was added to the federation file, text for the private "medical" was published in it.

**Cause.** A seeded room's identifier is its name, and an identifier won before the check for ambiguity. Likewise, a name fell to an open room once
the user had left the private one, or while that was closed.

**Fix.** A name is ambiguous if the user has joined another room of that name, or was ever in a private one. Such a user gets `seeded-N` as the seeded
room's identifier in every reply and event.

**Rejected.** A new identifier for every seeded room, which breaks programs that compare `room` with a name. One identifier for all users of a server,
which would reveal that the private room exists.

**Cost.** For those users, the room's identifier changes.

**Tests.** `seeded_room_does_not_capture_the_name_of_a_private_room` in the daemon's `names.rs`.
`name_of_a_private_room_that_the_user_has_left_does_not_mean_an_open_room` is there too.
