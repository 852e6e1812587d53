# After a restart during a cut, a metered link stayed down for 55 minutes

**Found by** a model that tested the protocol's core independently.

**How it showed.** Both ends of a link with 100 kB a day restarted during a cut. An urgent message arrived 3,000 s after the link's return.

**Cause.** Until a neighbour confirms the ledger, handshakes may take 1% of the budget. The back-off spent that in 10 minutes, and the margin then allowed one
in 3,300 s.

**Fix.** After three unanswered handshakes the interval grows with the spent part of the margin, up to a quarter of that time. At 100 kB a day the margin then
lasts about 2.5 hours. After a longer cut the old interval remains: the margin is what keeps the budget across a lost disk, which a node cannot rule out alone.

**Cost.** After such a restart, a short cut ends later.

The margin also applied for ever in a cut. After one window of running time, whatever the ledger lacked has expired, so the limit now ends then.

**Why the rest cannot be fixed.** Two histories look the same to a server that starts during a cut: a restart with an unspent allowance, and a start from a disk image after which 91% was spent.
In the second it may spend only the 9% that remain, and the budget has to hold across two such starts. At 100 kB a day and 76 bytes a handshake, 4.5% is 59 handshakes, one in 1,460 s
over a cut of a day, with nothing left for the session. So a server that keeps its budget cannot notice the end of every cut within 15 minutes
(`known_issue_link_returns_late_after_long_cut_during_which_both_ends_restarted`). The present limit leaves room for the sessions, and gives one handshake in 3,300 s. The interval falls in proportion to a larger budget.

**Test.** `link_returns_soon_after_cut_during_which_both_ends_restarted` and `handshakes_are_not_limited_by_margin_one_window_after_start`.
