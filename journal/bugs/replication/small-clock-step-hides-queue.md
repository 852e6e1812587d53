# A clock that was set back by 3 to 10 minutes hid a flood

**Found by** the model that fixed [larger steps](wrong-clock-hides-queue.md), as the limit of that fix.

**How it showed.** An origin's clock fell back by 530 s, and it flooded a room 2 minutes after a relay's slow link had come up. In the simulator the first price came after 430 s instead of 200.

**Cause.** The messages seemed to be from before the link had come up. They were forwarded as catch-up, which is not reported as a delay.

**Fix.** One such message cannot be told from the backlog of an outage. But a backlog's lateness falls, and that of a step stays. So a lateness of 3 minutes that lasts for 60 s now replaces the origin's offset.
The price comes after 250 s.

**Rejected.** Replacing the offset at the first such message. After every cut, the backlog's last 10 minutes arrive as live messages, and the 10 before those would then count as live too.

**Cost.** The first minute of such a flood is still catch-up. Behind a steady queue of over 3 minutes, an origin's messages count as that much newer until a faster one arrives.

**Test.** `flood_over_new_link_is_refused_after_clock_of_its_origin_is_set_back_by_minutes`.
