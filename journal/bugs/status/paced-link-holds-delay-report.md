# A paced link held back the report of waiting messages (partly open)

**Found by** a model that retested that report on real processes.

**How it showed.** An origin spent 80% of its link's allowance on urgent messages. Members that had all of them stayed catching up for over an hour. Conversely, members were up to date while a normal message waited for a paced link.

**Cause.** The report, and the empty one that withdraws it, waited for the pacing like any record. And a long message counted as waiting until its last fragment was acknowledged, which is paced too.

**Fix.** The withdrawal is expedited. It follows a report, which is paced, so it adds at most one frame to each. A message whose fragments are all sent no longer counts. The first change alone did not pass the test.

**Still open.** The report itself still waits. No fix was tried: it would be sent for each paced message, from the 1% of the allowance that searches for lost messages depend on.

**Test.** `report_is_withdrawn_over_a_paced_link` and `known_issue_paced_link_holds_back_the_report_of_a_waiting_message`.
