# The event stream never sent the messages of closed private rooms

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** After a restore, a stream passed a direct message while the rooms were closed, and no later request returned to it.

**Cause.** One cursor stood for all rooms.

**Fix.** While the rooms are closed, an event's ID has a second cursor for them. When they open, the stream first sends what lies between the two. A
model that retested this found the same fault in Matrix, whose sync token now has that cursor too.

**Rejected.** Stopping the stream, which would withhold urgent messages of open rooms.

**Cost.** Those events come after later ones of open rooms, so their messages are marked `history`. The audit found that mark missing from the first
fix.

**Tests.** `stream_that_passed_a_closed_room_gets_its_messages_once_even_after_a_reconnection` in the daemon's `closed_rooms.rs`.
`sync_without_a_limit_gets_all_that_arrived_while_a_room_was_closed` is there too.
