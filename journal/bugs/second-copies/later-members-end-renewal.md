# Camps that had joined after a message ended its renewal

**Found by** the model that wrote the record of second copies, by reading it. It was then repeated on real processes.

**How it showed.** A message's only recipient was off, and three other camps were added to its room. The neighbour with the second copy was retired. The origin reported nothing
unsent and was closed, and the recipient never got the message.

**Cause.** Three reachable members counted as evidence of a copy, whenever they had joined.

**Fix.** With each send, the origin records who is in the room. It keeps the intersection for each of its logs and audiences, so no clock and no order of logs is needed. Only those servers, a message's
named recipients and the founders of a founding room count as reachable. Later members still count as unreachable.

**Limit.** For a message from before the upgrade, or one that returned after a disk loss, the members at its send are unknown. In a room that is not a founding one, the origin takes those at the end of its catch-up.
Taking none would resend all its history in those rooms whenever one camp is off ([the cost of that](unannounced-urgent-only-members.md)).
[Acknowledgements](../../durability.md) have since removed this limit: `members_that_joined_before_upgrade_of_origin_do_not_end_renewal`.

**Cost.** One state value for each log, written with the first message to each room and after a member has left. An origin that wrote while its room had under three other servers renews that log's messages in the room
when their holder is gone.

**Test.** `members_that_joined_after_message_do_not_end_its_renewal`. `members_that_got_message_spare_its_renewal` shows that earlier members still save the copy.
