# After a rejoin or a restore, a Matrix client lost late messages

**Found by** a model that tested the clients independently, with matrix-js-sdk.

**How it showed.** A user left a room and joined it again. The client never showed an urgent message that had come from a cut-off camp meanwhile, nor a correction or a withdrawal.
The same happened to the message that reopened a direct room, and after the server's restore.

**Cause.** Such a room's timeline was the end of its history, in which a late arrival sorts before messages that the client has. The client keeps a left room's timeline, and takes an event
that it knows as proof that it has all earlier ones.

**Fix.** The sync token lists the last 16 rooms that the client has left, and how far each was sent. On a return, the timeline has only what arrived since, in that order.
After a lost disk nothing says what the client has. The initial sync is as before, and the next one has an empty, limited timeline for each room, on which the client reads the history again.
That is repeated when a room returns that was not yet recovered, or that the client had left before, as a model that retested this showed.

**Rejected.** Sending the empty timeline first, with which a bot would miss the latest messages.

A room that was left before the last 16 [needed a further fix](../rooms/rejoin-after-many-leaves.md).

**Tests.** `timeline_after_a_rejoin_has_only_what_arrived_since_the_leave`, `room_that_returns_later_after_a_lost_disk_is_read_again_too` and `second_sync_after_a_lost_disk_makes_the_client_read_its_timelines_again` in the daemon's `matrix_sync.rs`.
