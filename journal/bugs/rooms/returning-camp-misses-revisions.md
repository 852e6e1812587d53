# A camp that returned to a room showed withdrawn and uncorrected texts

**Found by** a model that tested the core independently on real processes.

**How it showed.** After its return, a camp showed an order that had been withdrawn, and a dose without its correction. In each case the revision was too old for the history of a new member.

| Room | Cause | Fix |
|---|---|---|
| Private | Only the inviter and the origin sent a missed revision. The origin had left, and the inviter had joined later | If the origin has left, or the revision precedes the inviter's history, up to three other members send it: the creator's server, and then the first in the roster, among those that it was for |
| Private, over 12 camps | The others took all that they had before its leave as delivered, but a cut-off server had unsubscribed before that arrived | The server keeps its frontier when it leaves, and reports it when it returns. It is sent the revisions above it |
| Open | The backfill began after each origin's last shown message. That could be an administrator's withdrawal, which also reaches servers outside the room | Such a withdrawal does not count |
| Open | That message could also be a live one from a short visit, whose backfill the next leave had cut short | After such a leave, the backfill begins after each origin's first shown message, until one has finished |

A model that retested this on real processes found three holes. A member sent nothing unless it had seen the exit happen, which it has not after a disk loss, or under 3ade0ca. It now also takes the invitation's word
for the absence. And a restore carried the frontier over from the replaced database, whose messages the backup lacks. The frontier is now taken whenever a disk ends its subscription.

Taking the invitation's word caused a leak, which another model found on real processes: a member that had joined a large room after the exit sent the corrections of all its texts. Without its own record of the exit, a member
now sends a correction only if the target names that server or is within its reported frontier (`later_member_of_large_room_sends_a_returning_server_no_correction_of_a_text_from_its_absence`).
It still sends every withdrawal, which has no text. An inviter without that record still sends every correction, since a server of 3ade0ca reports no frontier.

The first retest also found that a short visit to a large room, while an origin was cut off, lost that origin's missed revisions. The visit's history had raised the second frontier above them. A member now keeps every reported
frontier, and sends each revision that lies above one and whose target does not (`server_gets_the_revisions_of_an_origin_that_was_cut_off_during_its_short_visit_to_a_large_room`). At a second return, a camp can thus
be sent revisions again that its subscription had brought.

**What remains.** In a large room, none of the three members may have been there for the revision. A camp that left a large room under 3ade0ca, or with over 440 writers, has no frontier to report.

**Cost.** Up to three more copies of a missed revision, and about 8 bytes for each writer when a camp returns to a large room. A camp that leaves an open room within 10 minutes of a join examines more at the next.

**Tests.** In the simulator's `relations/history.rs`: `returning_server_gets_the_revisions_of_an_author_who_has_left_from_another_member`, `server_that_left_a_large_room_during_a_cut_gets_the_revisions_of_that_cut_when_it_returns`,
`server_that_returns_to_an_open_room_gets_the_revisions_before_an_administrators_withdrawal` and `server_that_has_left_an_open_room_during_its_backfill_gets_the_remaining_revisions_when_it_returns`.
In `directory/tests/invitations.rs`: `member_that_has_recovered_its_disk_sends_a_returning_server_a_former_members_withdrawal` and `server_that_was_restored_after_it_left_a_large_room_gets_a_withdrawal_again_when_it_returns`.
