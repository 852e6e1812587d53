# A server whose leave was destroyed stays in a room that the others have left (open)

**Found by** the room fuzzer, once a gap no longer disabled its check of exits (`--rooms --seed 924`).

**How it shows.** A user leaves a private room, and lost disks destroy every copy of that record, while another server's state still has the leave. The user's server recovers the join, and lists the room
with its former members. It never hears that they have left too, and nobody reads what its user writes there.

**Cause.** The other server sends nothing to a server that it knows as absent. It answers with an exit notice only a record that claims membership, and a recovered server sends none.

**Not tried.** It was found too late. An exit notice for any new message of a server that is known as absent would probably cure it.

**Tests.** `known_issue_server_whose_leave_is_destroyed_stays_in_a_room_that_all_others_have_left` in `directory/tests/recovery.rs`.
