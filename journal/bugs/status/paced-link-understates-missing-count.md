# Behind a paced allowance, a camp reports too few missing messages

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** Once 65% of a link's allowance was spent, its camp lacked 65 messages and reported 0 or 1, at times with no
warning. The supplier's status was right.

**Cause.** The supplier's reports are control records, which the allowance paces at a fraction of a bit a second.

**Fix.** On a paced link the supplier's `Backlog` covers all that the peer has requested, rounded up to a power of 4. Each rise is exempt from the pacing and from the delay of advisory records.
Above 83% such records have only 1% of the budget, so from 82% on a parent reports that its children cannot know. A paced parent can be silent for hours, so its report counts until it is replaced as a parent.

**Failed attempt.** The first one exempted each rise from the pacing alone. The camp still reported 2 of 58, because an advisory record also has a timer of its own.

**Cost.** One frame and its acknowledgement for each fourfold rise. The count can be several times too high. While its parent has spent 82%, a camp and those behind it report
that they are catching up, even if nothing waits. A supplier of 3ade0ca sends no such report.

**Test.** `server_behind_a_paced_allowance_counts_the_messages_that_wait_for_it` and `servers_behind_a_paced_allowance_are_up_to_date_only_while_nothing_waits`.
