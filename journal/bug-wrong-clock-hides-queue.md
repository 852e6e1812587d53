# A relay with a wrong clock hid its queue after a restart

**Found by** a model that tested overload in the simulator.

**How it showed.** In an overload, a relay whose clock was 15 minutes ahead restarted. The p99 of accepted messages was 1,708 s, against 149 s with a right clock.

**Cause.** For 12 minutes every new message seemed to be from before the relay's links had come up. It was forwarded as catch-up, which is not reported as a delay, so nothing was refused.

**Fix.** A server stores the time of its last live message. If the next follows within 3 minutes by its own clock, the restart was no outage, and live messages stay live.

**Cost.** One small state value each minute with traffic. After a longer outage, a clock error of 3 to 20 minutes still prolongs the catch-up by as much, in which the queue causes no refusals.

**Test.** `relay_with_wrong_clock_still_reports_its_queue_after_restart`.
