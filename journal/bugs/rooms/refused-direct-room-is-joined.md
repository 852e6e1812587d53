# A refused request for an urgent direct room rejoined the normal one

**Found by** a model that retested [the refusal](urgent-direct-room-is-normal.md).

**How it showed.** Both users had left their direct room. A request for an urgent one got 409, and both were in the room again.

**Cause.** The server compared the room's priority after the directory had made the change.

**Fix.** The directory compares it while it plans the change, so a refusal writes nothing.

**Test.** `refused_request_for_an_urgent_direct_room_does_not_join_the_normal_one` in the daemon's `matrix_sync.rs`.
