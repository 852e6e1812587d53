# A relay's restart silenced its hidden station

**Found by** a model that tested stalls on real processes.

**How it showed.** After an immediate restart of the relay, urgent messages to and from the hidden station were 18 to 25 minutes late.

**Cause.** The relay had forgotten its followers and sent no plans. The hidden station may not transmit without one until its timeout of about 870 s.

**Fix.** A station that has just started sends three plans if the net has hidden stations, and the unasked offers to silent stations cover their loss. A parent also sends plans to a child that takes them from another relay, which answers a suspicion from the simulator that was not reproduced separately.

**Cost.** Three frames at each start.

**Tests.** `restarted_relay_resumes_plans_for_its_hidden_station` in `nets/access.rs`: 1,236 s before, under 240 s now.
