# A request for an urgent direct room returned a normal one

**Found by** a model that tested the clients independently.

**How it showed.** `/createRoom` with `thicket.priority: urgent` got 200, and the room's messages then had normal priority.

**Cause.** A pair of users has one direct room, which the request returned without comparing it.

**Fix.** Such a request gets 409. The first fix compared the room after the change, and so [rejoined it](refused-direct-room-is-joined.md).

**Test.** `request_for_an_urgent_direct_room_does_not_return_a_normal_one` in the daemon's `matrix_sync.rs`.
