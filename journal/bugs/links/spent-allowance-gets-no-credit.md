# A fully spent allowance got no credit for the time without power

**Found by** the model that fixed the ledger's clock, by reading and then in the simulator.

**How it showed.** A camp spent 91% of a daily allowance, and was switched off for over a day. It then stayed silent for most of another day, with an order waiting.

**Cause.** Only a neighbour can vouch for the time of a stop, and asking it takes a session, for which no bytes were left. The credit was also refused if the neighbour had missed
the last announcement, as it does when the allowance runs out or the link is cut before the stop.

**Fix.** The last 1% is kept for the first session after the wall clock has advanced by a slot. A crash loop therefore cannot spend it, and a wrong clock can at most waste it. The ledger
also keeps its eight earlier announcements, and accepts the age of any of them for the bytes that preceded it.

**Cost.** Other frames stop at 90% instead of 91%. Messages stop at 88%, so a server whose wall clock stands still while it is off normally has enough left to ask.

**Still open.** If a crash loop has spent the rest too, such a server gets no credit until its clock is set (`known_issue_allowance_that_a_crash_loop_has_spent_gets_no_credit_while_clock_stands_still`).
An attempt gave any start half of the last 1%. The crash loop spent that too, and the test still failed. No reserve can work: without a clock, the start after a day looks like one more start of the loop,
each question costs a handshake, and the loop can be longer than any reserve.

**Test.** `fully_spent_allowance_renews_without_power`, `spent_allowance_renews_without_power_although_clock_stands_still` and `stopped_time_is_credited_if_neighbor_has_missed_last_announcements`.
