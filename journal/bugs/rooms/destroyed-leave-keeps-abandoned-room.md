# A server whose leave was destroyed stayed in a room that the others had left

**Found by** the room fuzzer, once a gap no longer disabled its check of exits (`--rooms --seed 924`).

**How it showed.** A user leaves a private room, and lost disks destroy every copy of that record, while another server's state still has the leave. The user's server recovers the join, and lists the room
with its former members. It never hears that they have left too, and nobody reads what its user writes there.

**Cause.** The other server sends nothing to a server that it knows as absent. It answers with an exit notice only a record that claims membership, and a recovered server sends none.

**Fix.** Once it has caught up after a disk loss, a server compares each of its private rooms with the next server, as after a restore. That server requests the state, and answers the claim
of membership in it with an exit notice.

**Rejected.** An exit notice for each message of an absent server would not reach a server whose users only read.

**Cost.** After a disk loss, one message with an 8-byte digest for each private room, and another 30 minutes after each later change. The room is listed for those 30 minutes.

**Tests.** `server_whose_leave_is_destroyed_learns_of_it_from_a_former_member` in `directory/tests/recovery.rs`.
