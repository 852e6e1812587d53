# A paced link makes some camps busy in rooms that do not cross it

**Found by** a model that retested the overload fixes on real processes. It is open, had no attempt, and is in 3ade0ca too.

**How it shows.** Two regions are joined by a metered link, and a common room spends 65% of its allowance. Two of one region's five camps then refused 16 of 20 short messages to that region's own room,
15 to 35 minutes after the load had ended.

**Cause,** from reading. The outbound price follows the queues toward the root of a camp's tree, and applies to all its rooms. Those camps' root is beyond the link. A stream toward the root is unfiltered,
so their local messages do join that queue. Sparing the room would let the queue grow and spend the allowance. A fix has to keep those messages off the link, or move the root.

**Test.** `known_issue_paced_link_toward_root_makes_room_of_one_region_busy`.
