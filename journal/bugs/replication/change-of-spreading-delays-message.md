# A message at a change of spreading exceeded the latency bound

**Found by** a model that compared the pages of the manual. It was then repeated on real processes.

**How it showed.** On a chain of four servers, a message that was sent just as its origin returned to one log took 10.8 s instead of 6.5.

**Cause.** The new logs took messages at once, which then waited for the logs' announcement and the requests.

**Fix.** The origin names the new logs 60 s before it writes their header. If it restarts meanwhile, they stay empty, and its next lineage record declares that.

**Cost.** Spreading starts and ends a minute later. With an origin that overloads its leaves' links, in the simulator, the median delay was 12.2 s against 11.8, and the worst 18.9 s against 20.6.

**Test.** `message_at_the_end_of_spreading_takes_no_further_round_trip`, its counterpart for the start, and `announced_logs_survive_each_fault_before_and_after_they_become_current`.
