# An overload behind a net's relay caused few refusals

**Found by** the model that fixed the first bugs of nets, in the simulator, on one slow net. It turned out to affect every net with a relay.

**How it showed.** In two hours of overload on 80 random nets, the slowest message of the median net took over two hours. Nets without a relay kept all under 16 minutes.

**Causes and fixes.**

1. A relay's queue was known only to the relay. A child now reports the delays behind it to its parent.
2. The delay toward the root stopped at each net, so stations could flood their gateway's link or their relay. It now goes down with the price, and both continue over a child's links.
3. A relay got a slot like any station's, although it repeats the whole burst. Its few children fell behind without limit, and were too few to set a price. The burst now yields to it, so the whole net is delayed.
4. A price ended at 300 s, which is more than a 150 bps net with six relays carries. It rises to 1,500 s while half of a room has fallen behind on nets.

| Slowest message of a net, simulator | Median net | 90th percentile |
|---|---|---|
| Before, 80 nets | 9,273 s | 21,912 s |
| 1 and 2, 32 nets | 7,399 s | 14,493 s |
| All, 32 nets | 1,225 s | 2,502 s |

**Failed attempts.** Adding one or two bursts to the cycle for each relay gave medians of 4,602 and 2,194 s, and would have lengthened the cycle, and the wait of an urgent message, to several minutes. Favouring
the relays that the coordinator hears by two demand classes starved the deeper ones: the tree's slowest message went from 8,000 to 12,000 s.

**Cost.** In an overload, the stations that hear the coordinator are limited to the pace of the relay. A relay or a coordinator of 3ade0ca behaves as before.

**Still open.** In that tree the slowest message takes about an hour (`known_issue_overloaded_net_with_several_relays_accepts_messages_that_arrive_an_hour_late`); see
[the order of its slots](far-station-gets-few-turns.md).

**Tests.** `nets/overload.rs` of the simulator's tests.
