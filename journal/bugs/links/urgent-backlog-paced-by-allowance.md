# From 65% of an allowance, an order waited for a returning camp for over half an hour

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp was off for 15 minutes, and got the order of that time 2,100 s after its return.

**Cause.** Frames for urgent messages left out the urgent part of the catch-up. In the simulator a second cause remained: the probes during the outage had used
up the burst for upkeep, so each frame of the new session waited 8 minutes.

**Fix.** Those frames take urgent catch-up. A paced link runs its urgent scans without a frame, and wakes only if one finds a message, since each `Want` would
otherwise cause an unpaced frame. Below 83% of the budget, the first 120 s of a session are not paced as upkeep.

**Cost.** Sessions that keep restarting can spend the budget up to 83% sooner. The reserve for urgent messages is unchanged.

**Test.** `urgent_catch_up_is_not_paced_with_normal_messages`.
