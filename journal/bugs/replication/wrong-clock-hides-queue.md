# A relay with a wrong clock hid its queue after an outage

**Found by** a model that tested overload in the simulator.

**How it showed.** In an overload, a relay whose clock was 15 minutes ahead restarted. The p99 of accepted messages was 1,708 s, against 149 s with a right clock.
On real processes, a flood after a cut of such a relay's link caused no refusal in 10 minutes, against one after 3 to 5.

**Cause.** For 12 minutes every new message seemed to be from before the link had come up. It was forwarded as catch-up, which is not reported as a delay, so nothing was refused.

**Fix.** A message's age no longer comes from two clocks. The least delay of each origin's live messages stands for its clock's offset, and corrects the age where that differs by over 2 minutes.
That also covers an origin whose clock is behind. A model that retested this set an origin's clock back, which the least delay did not follow. A live message that seems 10 minutes late now replaces it.
A smaller step [needed a further rule](small-clock-step-hides-queue.md).

**Failed attempt.** Storing the time of the last live message, and trusting every live message after a restart of under 3 minutes. That missed a longer outage, and any outage of the link or the neighbour.

**Cost.** One number for each origin. If an origin's first live message after a start is over 2 minutes late, or a later one 10, its messages count as that much newer until a faster one arrives.

**Tests.** `relay_with_wrong_clock_still_reports_its_queue_after_restart`, `relay_still_reports_its_queue_after_clocks_of_origins_are_set_back` and `relay_with_wrong_clock_still_reports_its_queue_after_long_outage_of_itself_or_its_link`.
