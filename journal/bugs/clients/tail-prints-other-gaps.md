# `thicket tail ROOM` printed the gaps of servers outside the room

**Found by** a second model that tested the clients independently, by reading.

**How it showed.** The command reported lost messages of a camp that had never been in the room.

**Cause.** The event stream has the gaps of all joined rooms, and a gap names no room.

**Fix.** The command looks for the gap in the room's page after its cursor. If that request fails, it prints the gap.

**Tests.** `tail_of_a_room_omits_the_gaps_of_servers_outside_it` in `crates/thicket/tests/tail_command.rs`.
