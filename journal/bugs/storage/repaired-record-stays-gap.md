# A room record that a repair had lost stayed a gap

**Found by** a model that tested storage independently, as a lead about a signed room. The sweep of damaged pages reproduced it.

**How it showed.** An origin lost its own room records in a repair, and restarted while it was cut off. They stayed gaps although the neighbour had them.

**Cause.** Each start marked the whole expired part of an own log as needing nothing. Records do not expire, so a lost one among expired text was never requested again. Signing played no part: the sweep's signed texts all return.

**Fix.** That mark omits the log's gaps.

**Test.** `every_page_is_repaired_twice_without_losing_readable_facts` in the server's `tests/recovery/pages.rs`.
