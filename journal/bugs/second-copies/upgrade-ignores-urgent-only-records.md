# An upgraded origin relied on camps that had announced a switch to urgent messages

**Found by** the model that added the announcement, by reading it. It was then repeated on real processes.

**How it showed.** Three camps switched to a room's urgent messages while the origin ran 3ade0ca. After its upgrade, it took them for holders of a normal message, and made no new copy when the real holder was retired.

**Cause.** A record was applied only when it arrived. Two more causes had the same effect: a camp that had switched back before its own upgrade announced nothing, and a message from before the upgrade counted as
one whose recipients had been reachable for an hour, so the death of its new holder went unanswered for an hour.

**Fix.** The first start of this release applies the stored records. A camp announces each room that its operator has ever switched. The hour of an old message starts at the upgrade.

**Cost.** That start reads the table of messages once.

**Test.** `members_that_switched_to_urgent_messages_before_upgrade_of_origin_do_not_end_renewal` and `switch_to_urgent_messages_is_announced_although_it_has_ended`.
