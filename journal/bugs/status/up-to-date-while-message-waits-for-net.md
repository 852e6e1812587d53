# A camp was up to date while its message waited for a net

**Found by** the model that added the reports of waiting messages, by reading the code.

**How it showed.** A station sent a long message over a net of 100 bps. For the quarter of an hour that this took, the members
beyond the gateway and on the net reported that they were up to date.

**Cause.** Reports went only from a parent to its children. So neither the queue of a child nor a report from the links behind it
reached the rest of the federation.

**Fix.** A child reports the destinations of what has waited for its stream for 3 minutes, and passes on the reports of its links.
The parent treats that like the report of a link. It has one report for all its children, so a child ignores its own entries in
that. This costs a few bytes when such a delay starts and ends. A parent of 3ade0ca skips the item.

**Retest.** A model that tested the fix on real processes found two gaps. Two stations that sent to one room in one tree each ignored the other's entry, so the parent now names their servers too. And a camp
behind a station was up to date while messages descended the net, as in 3ade0ca, so the station now reports a backlog to it. Both also reach a camp behind that station that is in none of those rooms.
A station whose own waiting messages have over 8 destinations in one tree still ignores all entries of that tree.

**Tests.** `members_are_not_up_to_date_while_message_waits_for_net_on_its_way_to_root`, and the three that call `assert_catch_up` in `nets/status.rs`.
