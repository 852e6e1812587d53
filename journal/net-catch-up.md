# Catch-up on a net

Times are seconds, from the simulator with 300 servers. *Before* is 21e66908. A single run's worst figures vary by a tenth to a third with any change of timing.

## The problem

The worst servers of `mixed-faults` were on nets that a returning station's backlog filled. The protocol log now has the length of each item, so the airtime can be counted.
One net of 1,200 bps had five stations return and its parent restart (`mixed-faults`, seed 1, from 2,100 s to 4,400 s):

| Use, before | kbit | Share of the time |
|---|---|---|
| Live messages | 420 | 15% |
| Requested messages: 3,000 transmissions, since the stations returned at four times | 440 | 16% |
| Requests, with their repair | 165 | 6% |
| Names, positions and audiences | 125 | 5% |
| The parent's repair of both streams, and peer parity | 475 | 17% |
| Frame headers, preambles and guards, estimated | 860 | 31% |

A log cost a returning station 150 to 200 bits, as much as a message: a name, a request and a second name. Each join also emptied the tables, so that all logs were named again for everybody.
In the first 1,200 s the catch-up stream got only 80 to 200 bps. On 100 bps it got 5 to 17.

## Results

*After* is 1dd191c7. The last two changes followed from traces of seeds 501 to 503, so those are not independent of them. The outside checker found no violation, and nothing was refused.
Each figure is one run, and the larger federations were not run.

| Preset, seed | Figure | Before | After | Target |
|---|---|---|---|---|
| `mixed-faults`, 501 | Longest catch-up; worst bystander; bystander p99 | 1,856; 1,390; 81 | 1,357; 750; 75 | 1,800; 600; 120 |
| 502 | | | 2,889; 890; 85 | |
| 503 | | | 1,433; 261; 91 | |
| 1 | | 2,281; 1,049; 172 | 1,726; 856; 119 | |
| `nets-rejoin`, 501 | Longest catch-up; bystander p99; worst bystander | 2,264; 157; 1,288 | 2,174; 140; 1,301 | 1,000; 110 |
| `nets-chaos`, 501 | Bystander p99; worst bystander | 1,103; 2,467 | 974; 1,951 | 240; 900 |
| `nets`, 501, at fcacb07e | p50; p99; worst server | 30; 103; 240 | 30; 103; 309 | 25; 80; 250 |
| At 1, 6 and 7 messages/s | p99 | | 56; 139; 213 | 50 at 1; 150 at 7 |

The longest catch-up of seed 502 is that of a camp on 150 bps whose disk is wiped before it has finished. In `nets-rejoin` it is on 100 bps, and the next has 1,408. In `nets-chaos` one net of 1,200 bps lags for 3,200 s
after a partition of 600 s, which is not traced. Neither is the worst server of `nets`, which had 339 at f4e0e164.

The small cases have seeds 501 to 503. A control omits the fault, and has seed 501. The limits are those that came with the cases: a measured control, plus an estimate of the time to detect the fault.

| Case | Control | Limit | After |
|---|---|---|---|
| A second parent's slot | 140 | 277 | 275, 296, 269 |
| The parent restarts | 131 | 161 | 190, 223, 200 |
| The same with a second parent | 224 | 306 | 340, 368, 379 |
| The parent is off for 240 s | 48 | 300 | 420, 373, 335 |
| Six of twelve relays die | 66 | 200 | **408**, 344, 346 |
| The parent does not hear a child | 64 | 200 | 90, 103, 85 |
| A neighbour refills its disk | 27 | 30 | 30, 51, 31 |
| A station restarts among 440 unrelated logs | 47 | 63 | 47, 46, 41 |

## The changes, in the order of their measurement

Each row adds to the one above. `nets-rejoin` has seed 1, and its mean is over the 30 returning camps. A dash was not run.

| Change | `mixed-faults`, seeds 1, 2, 3: longest catch-up | Worst bystander | `nets-rejoin`: mean; longest; bystander p99 |
|---|---|---|---|
| Before | 2,281, 2,328, 2,676 | 1,049, 2,444, 1,120 | 1,272; 1,857; 138 |
| Short changes, listed requests and catalogs; logs without messages last | 2,198, –, 2,369 | 1,055, –, 882 | –; 1,917; 133 |
| Requests wait for the checkpoint, which gets half of the stream; the two fixes for relays | –, 2,051, – | –, 663, – | – |
| The catch-up stream fills frames; the station that lacks least goes first | 2,188, 1,801, 2,347 | 971, 548, 958 | 1,187; 1,902; 135 |
| Digests match after a restart; a short `Closed`; no paced headers meanwhile | 2,023, –, – | 726, –, – | – |
| Longer cycles by the share of lagging children; two references for room clocks | –, 2,030, 2,050 | –, 668, 635 | 1,092; 1,716; 134 |

The later changes were measured on other runs:

| Change | Figure | Without | With |
|---|---|---|---|
| A query omits what has been stored meanwhile | Restart with a second parent, seeds 1 to 3 | 845, 513, 550, with refusals | 531, 320, 426 |
| A silent relay is left after three turns | Dead relays, seeds 1 to 3 | 440, 440, 367 | 349, 347, 330 |
| A resuming child gets a longer slot, and keeps the cycle short | `mixed-faults`, 501 to 503: longest catch-up; worst bystander | 1,531, 2,858, 1,779; 686, 967, 826 | 1,524, 3,026, 1,507; 657, 1,174, 535 |
| The oldest sixth goes first | The same | The row above | 1,357, 2,889, 1,433; 750, 890, 261 |

A known log now costs about 11 bits in the changes, 9 in the request and 20 in the first answer. The first row gained almost nothing alone: the checkpoint took two minutes, and the requests had left one by one before it.

The traces also showed these causes, each of which now has a test:

| Cause | Cost |
|---|---|
| A restarted relay heard its slow net first, and subscribed there to the rooms of its fast one. The parent kept sending that backlog after it had left | 2,444 for two other camps |
| A start dropped archived logs from the frontier, so no digest matched until all logs were named. A new stream also reused clocks that its children had seen | 1,200 single requests on one net |
| A station that had lost the coordinator had its slot just before its relay's plan arrived, and so could never report that it was hidden | Silent for 500 s |
| A query that had waited in the queue asked for what the stream had just carried, and 20 children each sent that back | 770 messages, and refusals |
| A disk loss advances its rooms' clocks by 65,536, after which every older message coded its clock in full | Headers of 62 bits in place of 32, which kept two nets of `nets-chaos` behind |

These were considered or failed:

- **Pushing the difference** from a history of the frontier would save one round trip and 25 bits a log. The history does not survive the parent's restart, and a station with another source would get duplicates.
- **A closed log without its end** in the changes. The child then learned the end from the successor's header, and paid a round trip at the very end. It has 16 bits of the incarnation instead.
- **Live data that waits for three quarters of a frame**, as before: a mean of 1,206 against 1,187.
- **No parity in advance for catch-up, and half for live data:** 1,192.
- **60 s of catch-up in every cycle:** 1,049, but a bystander p99 of 150.
- **Leaving a silent coordinator after 2.5 timeouts in place of 6:** `nets-chaos` had a bystander p99 of 585 against 541. The relay then fills the net sooner.

## The trade-off

A cycle with a long catch-up takes 70 to 120 s, where a healthy one takes 30 to 43. Live messages from the parent still go in every burst, but a station's own messages, orders included, and each repair wait for that cycle.
The bystanders' p99 of `mixed-faults` on seed 3 rose from 81 to 90.

## What stands in the way

- **Half of the rate is data.** A frame is 76 to 85% payload, slots take a fifth of the time, and the worst receiver's losses a fifth of the rest. The catch-up gets the difference between that half and the live load.
  An outage of `T` with a load of `L` needs `T x L / (E - L)` at an efficiency `E`. For `nets-rejoin`, with `L` = 0.31, that is 380 s at 0.8 and 980 s at 0.5, and the join adds 150. One net of 1,200 bps carried 360 bps of live
  data and 190 of catch-up, with 210 of repair and parity for the first and 65 for the second.
- **`nets-chaos`** has the same limit. On seed 1, after a partition of 600 s a whole net lags for 1,400 s, so messages that count as bystanders' wait up to 800. A station that is cut from the coordinator for 600 s is 430 s behind when its relay starts,
  and the relay fills the net. The simulator's own limits, 23 and 41, assume ideal flooding. With `E` = 0.8 a partition's catch-up would end before its deliveries count, and by the formula a p99 of 240 needs about 0.6.
- **A delay of over 120 s just before a camp's own outage** counts as a bystander's, and then includes that outage. Sending the oldest messages first shortens only the part after it.
- **A parent's restart during a stall.** A child that had not decoded the last minutes of the old stream needs a join, a checkpoint, a request and an answer, at a cycle each, and a loss at any step adds one.
- **New logs.** An incarnation is 32 random bits, so the logs that have started during an outage still need names. In these scenarios that is a third to a half of them.
- **Another parent's frontier** rarely matches, so a station that returns from a relay still gets all names and sends single requests.
- **A healthy net** is limited by its cycle of 43 s at 1,200 bps, as [net-turns.md](net-turns.md) describes. Toward the parent, p50 is 29 and p99 69. By calculation, a second slot for the two busiest stations lowers the mean by a sixth and raises the p99.
- **A weaker standby** still starts its term just as the feeder returns, in one of six runs of that case, which then has 880. It could wait as long as its takeover costs, which is untried.

The next gain is efficiency: 16-bit acknowledgements in replies, a larger field for short repairs, and a second copy of the plan only where stations miss it. Each 5% of efficiency is 15% of a catch-up.

## Terms that merge late

On an idle net of Mercury modems whose two coordinators are three hops apart, the terms meet only through a rare unreadable frame, which caused one grant. If that was lost, the next chance came minutes later.
The reports of [freshness](freshness.md) on nets raised the share of seeds that need over 1,500 s from 5 to 24 in 1,000, and a test failed. Seconds until the net has formed, on seeds 1 to 60 of the simulator:

| Variant | Median | Slowest three |
|---|---|---|
| 21e66908 | 650 | 1,470, 1,550, 2,010 |
| With those reports | 590 | 1,590, 1,900, 3,650 |
| Four searches before the interval doubles | 590 | 1,690, 1,770, 1,930 |
| A key request after two unreadable frames instead of four | 600 | 1,410, 1,590, 1,860 |
| Two grants a search | 630 | 1,060, 1,110, 1,430 |
| **Three grants a search,** as at the other signs | 590 | 910, 1,280, 1,320 |

A search for a station that is off, or one that another network's frames cause, now costs three grants instead of one.
