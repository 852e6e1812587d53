# A dead camp behind a slow shared modem counted as reachable for hours

**Found by** the fuzzer's comparison of statuses with the faults, on seeds 200040026 and 200110978. It was then repeated on real processes.

**How it showed.** On an idle hub with 12 links on a 100 bps modem, a dead neighbour was reported after up to three hours. A camp whose link to such a hub was cut missed all reports of other dead camps for as long.

**Cause.** An idle link was probed every 250 times the airtime of one frame on each link of the modem. That interval had a limit only where an allowance had lengthened it.

**Fix.** The same limit applies to every link: 32 to 42 minutes, if the probes then take at most 4% of the modem.

**Cost.** That hub's idle probes take about 2% of its modem in each direction, where they took 0.4%. Nothing changes where a round of empty frames takes under 7 s.

**Test.** `dead_leaf_of_idle_hub_with_slow_modem_is_reported_within_an_hour`.
