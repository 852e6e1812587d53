# An invitee missed messages that neither its inviter nor their origin sent

**Found by** reading the code, and for the large room by a model that tested the core independently on real processes.

**How it showed.** A camp wrote in a large private room, and was closed or lost its disk. The inviter was behind, and got the message after its invitee had subscribed. The invitee never showed it, and had no gap.
In a room of any size, the same happened to a message that reached the inviter during its recovery.

**Cause.** The inviter, and an origin after a disk loss, took every message that names the room for delivered to a present subscriber, which may have passed it earlier. A recovering inviter dropped the duty instead of deferring it.

**Fix.** A message counts as delivered by a subscription only if it follows the position that the subscriber has reported. After a recovery, an inviter forwards those of the room's last 100 messages that its invitees may lack.

**Failed attempts.** At first a message counted as delivered if it was sent over 20 minutes after the subscription, which [sent messages twice](large-room-messages-cross-invitee-link-twice.md).

**Cost.** The subscriber's report.

**Tests.** `inviter_forwards_late_text_that_its_invitee_passed_before_it_subscribed`, `wiped_origin_of_large_room_sends_text_that_the_invitee_passed_before_it_subscribed` and
`inviter_forwards_text_that_it_got_during_its_recovery` in `directory/tests/invitations.rs`.
