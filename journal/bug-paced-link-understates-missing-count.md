# Behind a paced allowance, a camp reports too few missing messages (open)

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** Once 65% of a link's allowance was spent, its camp lacked 65 messages and reported 0 or 1, at times with no
warning. The supplier's status was right.

**Cause.** The supplier's reports are control records, which the allowance paces at a fraction of a bit a second.

**Fix.** None yet. One attempt rounded the count up to a power of two on such a link, and exempted each rise from the pacing, as
the records of a search are. The camp still reported 2 of 58, probably because an advisory record also has a timer of its own, and
the extra frames ended more sessions than `federation_that_exhausts_all_allowances_keeps_its_sessions_and_delivers_later` allows.
Not tried: a camp whose supplier is paced could report that it cannot know, but it would then be catching up for the rest of the
window.

**Test.** `known_issue_server_behind_a_paced_allowance_undercounts_the_messages_that_wait_for_it`.
