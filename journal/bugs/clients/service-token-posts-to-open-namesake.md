# A bridge's text for a private room went to an open room of that name

**Found by** a model that tested the clients independently.

**How it showed.** A bridge posted by name, for a user who was no member. After the server had left the room and somebody had created an open one with its name, the next text was public.

**Cause.** A private room that was left made its name ambiguous only for its former members. A service token writes without membership.

**Fix.** For a service token, every private room that its server has been in counts.

**Cost.** A bridge has to use the identifier of an open room that shares its name with such a room.

**Test.** `name_of_a_private_room_that_the_server_has_left_does_not_mean_an_open_room_for_a_service_token` in the daemon's `names.rs`.
