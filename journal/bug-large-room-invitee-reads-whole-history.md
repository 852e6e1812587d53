# An invitee of a large private room got its whole history

**Found by** a model that tested the core independently on real processes.

**How it showed.** In a room of over 12 servers, a user of the invitee's server joined an open room. That server then showed all 300 earlier messages of the private room, and one that had been withdrawn.

**Cause.** A backfill releases the messages of every subscribed room, and the invitation has the earlier keys.

**Fix.** A private message that only another room's backfill has released is not shown. Nor is one from before the frontier of the server's first invitation, unless it comes in the inviter's history.

**Failed attempts.** A retest found that the first version also dropped the inviter's history while the invitee was behind on its author's log, and that a restore forgot the frontier.

A message below the frontier counts as new if its minute is later, since a disk loss can lower an origin's ranks. That minute was first compared with the inviter's clock, so a wrong clock gave the invitee
more history, or hid such a message. The invitation now has each origin's own last minute (`history_of_large_room_does_not_depend_on_the_inviters_clock`).

**Cost.** About 5 bytes for each origin in a first invitation to a large room.

**What remains.** A server that was invited by an earlier release has no frontier, and gets the whole history after a disk loss
(`known_issue_invitee_of_an_earlier_release_gets_whole_history_after_a_disk_loss`). An attempt took the invitation's minute as the frontier. That test then passed, but the server lost the text that a cut-off origin
had written before the invitation (`invitee_of_an_earlier_release_gets_a_cut_off_origins_text_again_after_a_disk_loss`), which is worse. The logs of 3ade0ca do not say which of the two kinds a message is.
Not tried: the invitee could record its positions in its own log at the upgrade, and delay every private backfill until it has that record back.

**Tests.** `restored_invitee_of_large_room_gets_no_more_history` in `directory/tests/recovery.rs`, and `invitee_of_large_room_gets_no_more_history_by_joining_an_open_room` and `invitee_of_large_room_gets_its_history_while_it_is_behind_on_the_authors_log` in the simulator's `relations/history.rs`.
