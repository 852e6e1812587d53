# After a restart during a cut, a metered link stayed down for 55 minutes

**Found by** a model that tested the protocol's core independently.

**How it showed.** Both ends of a link with 100 kB a day restarted during a cut. An urgent message arrived 3,000 s after the link's return.

**Cause.** Until a neighbour confirms the ledger, handshakes may take 1% of the budget. The back-off spent that in 10 minutes, and the margin then allowed one
in 3,300 s.

**Fix.** After three unanswered handshakes the interval grows with the spent part of the margin, up to a quarter of that time. At 100 kB a day the margin then
lasts about 2.5 hours. After a longer cut the old interval remains: the margin is what keeps the budget across a lost disk, which a node cannot rule out alone.

**Cost.** After such a restart, a short cut ends later.

**Test.** `link_returns_soon_after_cut_during_which_both_ends_restarted`.
