# A lasting overload accepted an 8 kB report between two prices

**Found by** an existing simulator test, after new status records had shifted its timing.

**How it showed.** Five origins overloaded a 300 bps link for 40 minutes. A report of 8,192 bytes, which takes the link for almost
4 minutes, was accepted.

**Cause.** A room's price ends each time that the queue has drained, for up to 160 s in that run, and the length limit ended with
it. The test had passed only because its send met a price.

**Fix.** The length limit outlasts a room's price by 240 s. Long messages are refused for that much longer after an overload.

**Test.** `pasted_report_is_refused_under_congestion_and_delays_no_order` in `thicket-sim/tests/simulation/overload.rs`,
unchanged.
