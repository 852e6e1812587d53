# An invitee of a large private room got its whole history

**Found by** a model that tested the core independently on real processes.

**How it showed.** In a room of over 12 servers, a user of the invitee's server joined an open room. That server then showed all 300 earlier messages of the private room, and one that had been withdrawn.

**Cause.** A backfill releases the messages of every subscribed room, and the invitation has the earlier keys.

**Fix.** A private message that only another room's backfill has released is not shown. Nor is one from before the frontier of the server's first invitation, unless it comes in the inviter's history.

**Failed attempts.** A retest found that the first version also dropped the inviter's history while the invitee was behind on its author's log, and that a restore forgot the frontier.

**Cost.** None. A server that was invited by an earlier release has no frontier, and gets the whole history after a disk loss.

**Tests.** `restored_invitee_of_large_room_gets_no_more_history` in `directory/tests/recovery.rs`, and `invitee_of_large_room_gets_no_more_history_by_joining_an_open_room` and `invitee_of_large_room_gets_its_history_while_it_is_behind_on_the_authors_log` in the simulator's `relations/history.rs`.
