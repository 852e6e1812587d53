# A paced link between two regions made camps busy in their local rooms

**Found by** a model that retested metered links on real processes. It is open if every root is beyond the link.

**How it showed.** A common room had spent 65% of the link's allowance. For as long as the link was paced, some camps refused 16 of 20 short messages to a room of their own region, on idle links.

**Cause.** Every message climbs to the root of its tree, whatever its room is. Those camps had their root beyond the link, so their local messages queued for it, and the outbound price limited all their rooms.

**Fix.** A server that has had that price for 5 minutes continues in a new log on a tree without such a queue. Its local messages then no longer cross the link. The others descend into it, and are priced
by the delays of the members beyond, as are those of a camp that had such a tree from the start. Wire version 7 has that offset already.

**Failed attempt.** Changing trees at every server. Where all links had spent their allowances, each server moved to the tree that it was the root of, and 16 link ends instead of at most 8 lost their sessions.
A server therefore needs a link without an allowance.

**Failed attempt, with every root beyond the link.** Exempting the region's room from the price, with the simulator telling the servers which room that is. Its messages still climb over the link.
After 6 hours of 5 messages a minute, all 1,800 were accepted instead of 532, and a later report to the other region took 86 hours instead of 25. The queue then has no limit.
Only filtering the way to the root would remove the cause. That changes what every parent holds and answers, and was not tried.

**Cost.** Up to 5 minutes of refusals remain, again after each restart, or 10 after the server's own heavy sending. A change costs a new log, at most once an hour, and departs from the planned balance of the trees until the restart.

**Tests.** `paced_link_toward_root_leaves_room_of_one_region_usable`. `known_issue_paced_link_toward_every_root_makes_room_of_one_region_busy` shows the rest.
