# A seeded room captured a private room's name

**Found by** a model that tested the operator's tools independently.

**How it showed.** After an open room "medical" was added to the federation file, text for the private "medical" was published in it.

**Cause.** A seeded room's identifier is its name, and an identifier won before the check for ambiguity. Likewise, a name fell to an open room once
the user had left the private one, or while that was closed.

**Fix.** A name is ambiguous if the user has joined another room of that name, or was ever in a private one. A listing has `path_id`, which never is,
and the page uses that. Joining by a seeded room's name still works unless an invitation has that name.

**Rejected.** A new `room` for every seeded room, which breaks programs that compare it with a name. The first fix changed `room` only for the users
concerned. A model that retested it showed that an invitation then changed it under a running `thicket tail`, which silently dropped the room's
messages.

**Cost.** A program of such a user gets 409 for the name until it uses `path_id`.

**Tests.** `seeded_room_does_not_capture_the_name_of_a_private_room` in the daemon's `names.rs`.
`name_of_a_private_room_that_the_user_has_left_does_not_mean_an_open_room` is there too.
For the page, `test_seeded_room_works_although_a_private_room_has_its_name` in `tests/clients/test_page_names.py`.
