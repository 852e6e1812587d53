# An invitee of a large private room got its whole history

**Found by** a model that tested the core independently on real processes.

**How it showed.** In a room of over 12 servers, a user of the invitee's server joined an open room. That server then showed all 300 earlier messages of the private room, and one that had been withdrawn.

**Cause.** A backfill releases the messages of every subscribed room, and the invitation has the earlier keys.

**Fix.** A private message that only another room's backfill has released is not shown. Nor is one from before the frontier of the server's first invitation, unless it comes in the inviter's history.

**Failed attempts.** A retest found that the first version also dropped the inviter's history while the invitee was behind on its author's log, and that a restore forgot the frontier.

A message below the frontier counts as new if its minute is later, since a disk loss can lower an origin's ranks. That minute was first compared with the inviter's clock, so a wrong clock gave the invitee
more history, or hid such a message. The invitation now has each origin's own last minute (`history_of_large_room_does_not_depend_on_the_inviters_clock`).

**Cost.** About 5 bytes for each origin in a first invitation to a large room.

**An invitee of 3ade0ca** has no frontier, and got the whole history after a disk loss. An attempt took the invitation's minute as the frontier. The server then lost the text that a cut-off origin
had written before the invitation (`invitee_of_an_earlier_release_gets_a_cut_off_origins_text_again_after_a_disk_loss`), which is worse. The logs of 3ade0ca do not say which of the two kinds a message is, but the invitee's disk does.
At its upgrade it now appends one position for each origin to its own log: the first message that its subscription has brought, or else the end of what it has passed. After a disk loss it withholds such a room's
messages until it has its own log back, examines them again, and shows none from before those positions (`upgraded_invitee_of_an_earlier_release_gets_just_its_own_history_after_a_disk_loss`).
That costs about 8 bytes for each origin, once. A message from before a position that fills a gap after the upgrade is not shown again after a disk loss.

**What remains.** A server that 3ade0ca invites after that server's own upgrade records no positions (`known_issue_upgraded_server_that_an_earlier_release_invites_gets_whole_history_after_a_disk_loss`).
It cannot record them when it subscribes. An empty disk subscribes in the same way when that invitation returns before the loss is known, and its positions would then hide the messages of its whole stay.

**Tests.** `restored_invitee_of_large_room_gets_no_more_history` in `directory/tests/recovery.rs`, and `invitee_of_large_room_gets_no_more_history_by_joining_an_open_room` and `invitee_of_large_room_gets_its_history_while_it_is_behind_on_the_authors_log` in the simulator's `relations/history.rs`.
