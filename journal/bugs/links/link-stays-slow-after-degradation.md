# A link exceeds the healthy-path bound for minutes after a fault (open)

**Found by** a model that extended the simulator's check of the bound to the time after a fault. It was not repeated on real processes.

**How it showed.** A link of 1,200 bps ran for 15 minutes at 100 bps, with 10 s of latency and 30% loss. A delivery 405 s after its return took 6.1 s
against a bound of 3.0 s, and one after 513 s was still 27 ms late. After a pause of 10 minutes at one node of a mesh, a delivery 336 s later was 0.2 s late.
Nothing was lost or reordered.

**Cause.** The sender has rightly lowered its rate. Short frames on a link with jitter cannot prove that the rate is back, so only a saturated link finds
that quickly. On any other the rate doubles in an hour, and a burst is paced for the lower one.

**Failed attempt.** Doubling the rate each minute meets the bound in this test. On a link that really stays at 100 bps it then built a queue of 73 s, and
`finds_rate_far_below_configured_one_without_lasting_overflow` failed with 740 of 900 messages. A delay of minutes on a slow link is worse than one of
seconds on a recovered link, so the change was dropped. The simulator checks the bound from 15 minutes after a fault.

**Test.** `known_issue_link_stays_slow_for_over_5_minutes_after_degradation` in `thicket-sim/tests/simulation/healthy_path.rs`.
