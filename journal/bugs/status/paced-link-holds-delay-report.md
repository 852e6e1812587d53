# A paced link held back the report of waiting messages

**Found by** a model that retested that report on real processes.

**How it showed.** An origin spent 80% of its link's allowance on urgent messages. Members that had all of them stayed catching up for over an hour. Conversely, members were up to date while a normal message waited for a paced link.

**Cause.** The report, and the empty one that withdraws it, waited for the pacing like any record. And a long message counted as waiting until its last fragment was acknowledged, which is paced too.

**Fix.** The withdrawal is expedited. It follows a report, which is paced, so it adds at most one frame to each. A message whose fragments are all sent no longer counts. The first change alone did not pass the test.

**Second fix.** The report itself still waited, so a member was up to date for an hour while its message was paced. Each report that adds a destination is now expedited too. That could have drained the 1% of the allowance
that searches depend on, so from 82% on a report is no longer withdrawn: the peer could not learn of the next message, and must not claim that there is none.

A silent link's report now stands while the link is in the tree. And a withdrawal takes effect only at the next update of the unreachable servers: a supplier that had lost its path sent both at once,
and its child was up to date for the seconds between them. A camp whose trees are still in a minority, although it lists no server as unreachable, is not up to date either.

**Test.** `report_is_withdrawn_over_a_paced_link` and `report_of_a_waiting_message_crosses_a_paced_link`.
