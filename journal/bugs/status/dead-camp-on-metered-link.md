# A dead camp behind an idle metered link went unreported

**Found by** the earlier fault tests as a lead, and reproduced by a model that tested the known bugs independently.

**How it showed.** With a budget of 50 kB a day, neither other camp listed the dead one after an hour.

**Cause.** Keep-alives took a 250th of the budget's mean rate, which is one in over two hours.

**Fix.** A budget lengthens the idle interval to about half an hour at most, unless that would take over 4% of it. An idle link
with a small budget spends up to ten times as much on keep-alives.

**Test.** `dead_server_behind_an_idle_metered_link_is_reported_within_an_hour` in
`thicket-sim/tests/simulation/status_accuracy.rs`.
