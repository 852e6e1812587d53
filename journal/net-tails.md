# The slowest servers on nets

Times are seconds, from the simulator unless a section says otherwise. *Before* is 4da27b69. To run many cases, the presets were cut into *single nets*: one net with its own traffic and faults,
whose feeders have fast links to five servers that send all other camps' messages. Those have few logs, so they understate the cost of names.

## What the worst servers waited for

| Case | Cause in the protocol log | Outcome |
|---|---|---|
| `mixed-faults` 501, 2,732 | No neighbour had stopped. A camp on 150 bps lacked 3 symbols, lost every plan of two cycles, and then a frame of its repair. After 130 s it was switched off | Each failed repair costs a cycle. See the code below |
| `mixed-faults` 502, 904 | On 300 bps two camps return, the feeder restarts and a disk is wiped. Each join costs 100 to 280 names, and the catch-up outlasts the 1,200 s after which a camp counts as a bystander | Open |
| A neighbour stops | The whole list of unreachable servers went ahead of all messages at each change: 13% of a stream of 100 bps. At 2,500 servers one list has about 2,000 bits, by calculation | Nets get changes. The gain is not measured |
| A feeder stops | On 100 bps the standby's first data comes after 123 s, and on 600 bps after 190 | Open |
| A partition ends | The standby's links returned, and for a moment it subscribed for all servers beyond them. The parent told it their lengths by names, which made every child request the backlog that was on its way. It crossed the net 2 to 2.4 times | Fixed |
| A feeder returns | The timeout of its request for positions was five cycles, or 0 while its term had no plan. It then repeated what the children had, and their digests failed up to twice | Fixed, not measured alone |

## The changes

A partition of 600 s and a feeder's stop of 120 s on single nets of `nets`. Each cell has the means of the longest catch-up and of the bystanders' p99.

| Design | 1,200 bps, 2 nets | 600, 3 nets | 300, 6 nets | 100 and 150, 10 nets |
|---|---|---|---|---|
| Before | 1,906; 1,007 | 1,170; 551 | 700; 305 | 690; 305 |
| GF(2^8), and the small fixes | 1,975; 1,437 | 1,383; 792 | 576; 247 | 630; 253 |
| Also lengths as live answers, and groups of 1.6 slots | 948; 346 | 700; 321 | 537; 225 | 631; 234 |

Whether the standby's subscription is sent depends on timing, so the first two columns vary by a factor of two without the last change.

Without faults, each cell has the stations' mean p50 and p99. There are 5, 6, 12 and 36 runs, and differences under 5% in a p99 are noise.

| Design | 1,200 bps | 600 | 300 | 100 and 150 |
|---|---|---|---|---|
| Before | 9.9; 73 | 11.5; 64 | 15.1; 65 | 23.5; 107 |
| GF(2^8) with a margin of 1 symbol in place of 5 | 9.8; 75 | 11.1; 66 | 14.7; 64 | 22.7; 103 |
| That, with groups of 1.6 slots, or 1.4 on the slow nets | The same | 10.0; 62 | 13.0; 63 | 21.7; 102 |

A binary repair frame replaced a lost frame of its length in 29% of the cases, so I expected far more of the larger field. Fades and bursts of traffic make the tail. The code's libraries are still for fixed blocks.

These failed, and de95999f has their code:

| Variant | Result |
|---|---|
| A frame more after a failed repair, and repairs for a stalled station that is silent | p99 of 70, 64, 65 and 102; the medians rose by up to a tenth, and catch-ups by 1 to 10% |
| The plan in three frames, and from every station of a small net | 66 and 106 on the slow nets |
| Half or one and a half frames of parity; longer frames; shorter bursts | 63 to 67, and 103 to 107 |
| Longer slots on slow nets | 107 in place of 103 from the parent, and a median of 34 in place of 52 toward it. Worth a trial on whole regions |
| 50 s of catch-up a cycle, and 70 more for lagging children | Catch-ups 2 to 6% shorter, and bystanders' p99 up to 60% higher |
| Bursts of 75 s | No gain after a partition, but measured before the fix above |

One change was wrong. Requested filtered numbers waited for the next unresolved one, to save empty answers. A gap is never resolved, so an origin's messages were held for six hours.
The tests and 325 fuzz cases passed, and `nets-chaos` showed it. 63774e9a removes the rule.

## The presets

300 servers, one run each, at cc82087a, which has that defect and other changes to freshness and copies. The seeds were traced, so they are tuning seeds. There was no violation, and nothing was refused.

| Preset, seed | Figure | Before | After | Target |
|---|---|---|---|---|
| `mixed-faults`, 501 to 503 | Worst bystander | 2,732, 904, 248 | 690, 930, 219 | 600 |
| | Longest catch-up | 1,509, 2,986, 1,355 | 1,738, 2,981, 1,440 | 1,800 |
| `nets-rejoin`, 501 | Longest catch-up; bystander p99; worst bystander | 1,769; 137; 890 | 1,972; 137; 1,138 | 1,000; 110 |
| `nets-chaos`, 501 | Bystander p99; worst bystander | 736; 1,652 | **1,433; 2,588** | 240; 900 |

Several of these single figures rose by over a tenth, which is within their usual variation, but was not traced. The fall from 2,732 is mostly chance: a slow net's p99 is near 120 s, and two late messages before a switch-off decide a camp's figure. Among 2,500 servers some camp will nearly always have them.

`nets-chaos` was not run again without the defect, which touches too few deliveries to explain its p99. One region decides that, with a partition, two lost disks and a restored feeder, and it is bistable.
Cut down to 97 servers, its p99 was 1,885 and 322 on two seeds before. After, it was 1,337 on the first, with 52 refusals. That state is not traced.

**The worst server of `nets`,** which rose from 240 to 293 between 21e66908 and c032cd44, is noise. It is another camp, the mean p99 of the 20 worst is 205 against 206, and that of all servers 108 in both.
Other seeds and builds gave 249 to 339. These are the existing runs, and not a series of new ones.

## The small cases

Seeds 501 to 503, at be638268. Nothing was refused.

| Case | Twice the limit | p99 |
|---|---|---|
| A second parent's slot | 554 | 323, 269, 262 |
| The parent restarts | 322 | 205, 248, 213 |
| The same with a second parent | 612 | 278, **756**, 309. Three other simulator seeds for the second give 319 to 360, and 324 to 438 before |
| The parent is off for 240 s | 600 | 468, 527, 353 |
| Six of twelve relays die | 400 | **501, 430**, 350. Before: 496, 448, 346 |
| The parent does not hear a child | 400 | 95, 104, 104 |
| A neighbour refills its disk | 60 | 36, 35, 32 |
| A station restarts among 440 unrelated logs | 126 | 65, 52, 57 |

## Real modems

Six real Dire Wolf stations at 1,200 baud with three hidden pairs showed all 650 deliveries while their coordinator was killed for 60 s: p50 24, p90 75, at most 122. That is one run at be638268 of
`run_net.py --start-s 60 --idle-s 10 --chat-s 240 --kill-at-s 90 --downtime-s 60 --seed 501`.

## Each target, and what stands in the way

| Figure | Last result; target | Attempts | What stands in the way, and its measurement |
|---|---|---|---|
| `nets`: p50; p99; worst | 30; 104; 293 against 25; 80; 250 | Three: peer parity and further bursts; plans a cycle ahead with a search over 23 constants; the field and the variants above | A cycle of 37 to 43 s at 1,200 bps, of which 12 are preambles, guards and headers. A station's own message waits 33 s at the median, and no constant moves a p99 by over 5% |
| `nets --rate 1`: p99 | 55 to 58 against 50 | Four, in [net-load.md](net-load.md): fewer bursts; shorter slots; longer slots; two forwarders | The way to the parent alone has a p99 of 47. A shorter slot costs long messages a cycle, and a longer one lengthens the cycle |
| Capacity | p99 of 139 at 6 messages/s and 183 to 252 at 7, against 150 at 7 | Two, in that entry: fewer slots, which gains 6%; longer bursts, 15% | The nets are keyed for up to 98% of the time, and half of the tail waits for repairs that full bursts cannot send in advance |
| `nets-rejoin` | 1,972; 137 against 1,000; 110 | Four: the catch-up stream; shared bursts; catalogs and longer cycles; 50 s a cycle | At an efficiency of 0.5 and a load of 0.31, an outage of 600 s needs 980 s and the join. Longer cycles trade the second figure for the first |
| `nets-relay-death` | 206, 445 and 821 against 200; the last is 402 with the fix in that entry | Three: resuming; the turns of [net-turns.md](net-turns.md); no deferral to orphans' grants | The first data comes 193 s after the death, and its backlog drains in 900 s |
| `nets-chaos` | 1,433; 2,588 against 240; 900 | Three: resuming; cheaper catch-up; the duplicate backlog | One partition alone gives 225 to 346 on single nets. A wiped station on 300 bps held its own later messages for 3,700 s, until it had declared its gaps |
| Dead relays | 350 to 501 against 400 | Two: leaving a silent parent after five turns, and after three | That wait, then a join and a resumption through the next relay. The parts were not timed |
| `mixed-faults`: worst; catch-up | Means of 613; 2,053 against 600; 1,800 | Three: paced headers; catalogs and the oldest first; this entry | The first two rows of the first table |

This entry does not cover adaptive modes.

## Photos beside text

A chunk no longer counts as demand while a message waits. Its gain on `nets` is not measured, and it cannot help links: over three half-duplex radios a transfer raises the p99 from 31 to 49 s, where a frame takes 7.

## Next

1. Trace the bistable region of `nets-chaos`.
2. A child's request can wait for 450 s behind its live messages, and still names what has arrived meanwhile. The catch-up stream then repeats that for each late member.
3. A new coordinator holds its data until all stations have joined, which took 52 s of one takeover.
