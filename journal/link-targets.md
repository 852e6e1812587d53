# The targets for fades, deaths and capacity: attempts and obstacles

Figures are in seconds, from the simulator with 300 servers, one run a seed, unless they say otherwise. A mean over seeds is geometric. The runs of this page used 4da27b69 with its constants as switches.
*Short* runs have no hints, and send for 1,200 s.

## Each figure

**No target is met.** *Now* is seed 501 at the end of [fade-tails.md](fade-tails.md), before the two changes below; [performance.md](../docs/performance.md) has the release's figures.

| Figure | 0.3.0; now; target | Real attempts | What stands in the way | The measurement that shows it |
|---|---|---|---|---|
| `long-fades`, p99 | 170; 133; 80 | 1. [Announcements, pulls, destinations and detours](announcements.md): 170 to 138. 2. [Earlier detection, standing watches and further variants](fade-tails.md): 2%. 3. No watches on thin links (below): 4 to 5% worse | The spare links are thin, and announcements take the airtime that the pulls need | The model rises from 82 to 114 with the product's record lengths and timeouts. On links of up to 150 bps, control records and announcements are 18% of the bits and text 21% |
| Its worst server | 391; 404; 230 | 1. Announcements: 267, lost again by later changes that were not traced. 2. No destinations on thin links, and no standing watches (below): 15% less | The worst camps' links are full before any fade | That of seed 502 has two links of 100 bps, 82 and 89% busy |
| `flapping-links`, p99 | 308; 371; 210 | 1. [Announcements](announcements.md#whole-runs): no gain. 2. [Pulls in place of moves, lower limits for a move, dearer outages, watches on queues](fade-tails.md#flapping-links-and-relay-death): 347 to 422 against 331 to 343 | Outages of minutes leave groups behind one thin link, which takes only whole trees | A fifth of the slowest 1% had no working link, and 29% waited for a move, mostly behind a thin link. A clairvoyant schedule needs 128 |
| `relay-death`, worst window | 96; 76; 50 | 1. Cheap subscriptions with announcements: 81. 2. [Moves without a rank or a hold, and upward costs](relay-restarts.md#what-gained-nothing): no gain. 3. [Lower limits for a move, watches on queues](fade-tails.md#flapping-links-and-relay-death): no gain | The backlog of the repair queues on the thin links beside the dead gateway. Only a new plan from the whole map avoids that | Over half of the slowest 2% waited in a queue or for a move, on links of 300 and 600 bps. Of four seeds below, one has 45 and the others 72 to 113 |
| `peak`, p99 | 36; 36; 30 | 1. [Better roots](fade-tails.md#what-was-kept): 1.2 s in a short run, none in a whole one. 2. [Less assumed traffic and easier moves](full-links.md#what-gained-nothing): 0.7 s. 3. A copy of each lone frame (below): 0.6 s. Before 0.3.0: [shards](loss-recovery.md#a-second-attempt-at-the-tail-of-peak) and [21 settings](capacity.md#the-p99-at-5-messagess) | A lost frame costs 2.8 latencies, and redundancy returns as queueing what it saves | 100 servers, seeds 1 to 3: 34.4 with the preset's loss, and 27.3 without loss |
| Capacity, messages/s | 10; under 12; 12 | 1. [Shared costs of a subtree, 32 trees, faster moves, fewer destinations](full-links.md#what-gained-nothing): 4% at best. 2. Trees by room (below): worse. Before 0.3.0: [three rounds](capacity.md) | At 12, all links into the slowest groups are full. More trees cost more than their finer pieces gain | Short runs at 12 have a p99 of 149 and 178 against the allowed 120, and worst servers of 304 and 377 against 300. [The best fixed trees](capacity.md#what-perfect-trees-would-carry) overflow at 11 |

Every figure has had two attempts since 0.3.0, but not of equal weight. **Those for `peak` were all changes of a few lines,** and its two new mechanisms are older. The second for capacity is a prototype that was run three times.
Routes planned for each origin and room, on which the targets of the last three rows rest, **were never built in the product.** Capacity was not measured for an hour at 10 or 11.

## Three suspected regressions

| Suspect | Runs | Verdict |
|---|---|---|
| `long-fades` 502, worst server 395 to 505 | `CHANCE_OUTAGE_SHARE` at 0: 452 against 459 on the whole run, and 364 and 248 against 359 and 243 on 1,500 s of seeds 502 and 2 | Real, but that suspect is not the cause. See the next section |
| `relay-death` 501, worst bystander 124 to 169 | Seeds 1 to 4 with 1,400 s of sends: 173, 295, 76, 182. With the earlier roots and destinations: 155, 203, 91, 194. The means are 163 and 154, and those of the worst window 77 and 75 | Not shown. Two seeds gain and two lose, and seed 501 had 180 and 181 before its 124 |
| `rejoin` 501, worst bystander 66 with 0.3.0, then 370 | 100 servers, a cut of 1,500 s, seeds 1 to 4: 74 against 83 with 0.3.0, and a catch-up of 1,648 against 1,813. Seed 501 reduced to 70 servers around the region, with the whole cut: 61 against 77, and 7,284 against 7,090 | Not reproduced |

A camp counts as a bystander again 7,200 s after that cut, and the whole run's catch-up took 7,824 s. So its 370 is probably the end of that catch-up, [as it was once before](catch-up.md#a-regression-on-rejoin).
The whole run was not repeated with either version. A first reduction, to 59 servers, left the region too little capacity: 22,029 s against 25,644 s with 0.3.0.

## Fewer bits on thin links

The worst servers of `long-fades` hang on links of 100 and 150 bps that are about 90% busy. Since f944db1a those also carried destinations, whatever their rate and queue, and that took message headers from 6.4 to 8.3% of their bits.
Of the same bits, `Pull` and `Watch` records are 1.8% each, `Summary` 1.1%, and no other record over 0.3%.

| Short `long-fades`, seeds 3, 4 and 5 | p99 | Worst server | Mean of the ten worst |
|---|---|---|---|
| Before | 125, 111, 129 | 282, 374, 411 | 246 |
| No destinations on a thin or queued link | 124, 112, 121 | 270, 331, 342 | 233 |
| No standing watches | 123, 112, 120 | 292, 384, 328 | 223 |
| **Both, as kept** | 124, 114, 123 | 290, 345, 264 | 238 |
| The second row, and no watch on a link below 200 bps | 129, 118 | 263, 351 | |
| The same, unless the node's own parent is silent | 131, 114 | 268, 297 | |

These seeds chose the change, and the ten worst servers gain only 3%, so the 15% of the worst one may not hold on others. Seed 502 was not run with it.
`flapping-links` with 100 servers, seed 1, has a p99 of 239 against 236.

On 1,500 s of seeds 2 and 502, the p99 was 115 and 130 without standing watches, and 112 and 128 with them. Over all five seeds that is 1% in favour of none, so they are deleted. They did bring the first message of a fade about 5 s sooner
to a camp with a spare link of 450 bps. Their code is in f944db1a and 25a74ba7.

## Trees by room

The commit "Try a tree for each class of rooms" gives each origin four stripes, and a message takes the stripe of its room. 32 trees share 8 roots, so each carries a quarter of the rooms. It drops the order across
an origin's rooms, which the checker reports, so a real design would cost more.

| Short `peak` at 12 messages/s, seeds 1 and 2 | p99 | Worst server | Refused |
|---|---|---|---|
| 16 trees | 149, 178 | 304, 377 | 0 |
| 32 trees | 208, 196 | 623, 1,007 | 0 |
| 32 trees by room | 349, 370 | 1,564, 1,606 | 4,036, 3,918 |
| The same, with 2,400 s more before the first send, and four times the cost of a move | 309 | 872 | 3,064 |

Control records rose from 4 to 18% of all bits, half of them names of the fourfold logs, and the trees made 9,000 moves instead of 3,500. We did not separate the start from the rest, and did not tune the balancing for such trees.
Plain 32 trees, which [once gained](capacity.md#more-trees) at 11 messages/s, lose at 12, with twice the moves. The manual no longer recommends them.

## What else gained nothing

| Variant | Result |
|---|---|
| Record types sorted by frequency | Types are 0.3 to 0.7% of the wire bits. The best order for each single run saves 0.06 to 0.27%, in nine runs of five presets. The numbers stay |
| Parity over a lone frame, which is a copy and breaks the limit on crossings. `peak`, 100 servers, seeds 1 to 3 | p99 33.8 against 34.4 |
| `mixed` seed 1, 900 s without hints, before the nets' repair changed. Its p99 is 53.4 | Shorter bursts 55.0; fewer bursts 55.2; slots of 420 bits 65.9, and of 950 bits 57.6; more margin and parity in a slot 55.4 |

In the whole run of that seed, the slowest 1% of `mixed` take 58 s: queueing 27, resends 16 and propagation 10. All ten costliest hops lead from a station to its parent, since a whole room waits for that station's next slot, or
for the one after a loss. So only a shorter [cycle](net-turns.md#what-stands-in-the-way) reaches 45 s. A second slot a cycle for the busiest stations is untried.

## Real processes

`long-fades` seed 502 with 300 servers sent for 1,500 s, in real time on one 32-core machine with a load average of 50 to 100. Both rows are one run of the release build of 4aee7964, which precedes the two changes above, with the same seed.

| | p50 | p95 | p99 | Worst server | Wire MB |
|---|---|---|---|---|---|
| Real processes | 16.8 | 70.4 | 130.2 | 345 | 73.5 |
| Simulator | 16.6 | 68.1 | 128.5 | 359 | 73.8 |

They agree within 4%, although the worst server is another camp. All 700,551 deliveries happened, nothing was refused, and neither checker found a violation. The outside one saw no frames.
The emulator's lag was 6.5 ms at p99. A server's private memory was 25.6 MB at the median, and at most 34.5 MB.

## Next

1. Announce on a link only what its spare airtime could also carry as a pull.
2. Trace the worst server of `long-fades` from 265 at 12d61040 to 372 at 21e66908, on several seeds.
3. Name an origin's stripes in one record before trying trees by room again, and find why 32 trees move twice as often.
