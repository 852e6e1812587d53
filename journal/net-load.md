# A slow takeover, and nets at light and heavy load

Times are seconds, from the simulator. *Before* is be638268.

## A takeover of 445 s

`nets-relay-death` had a worst window of 206, 445 and 821 on seeds 601 to 603, against a target of 200, and 110 refusals on the last. Seed 603 was traced, so it is a tuning seed for this fix.

My first guesses were the standby's thinner links, and then a regression, since 0.3.0 has 270 on that seed. Both were wrong. The frames showed that the net of 1,200 bps had no coordinator for 402 s,
and that its standby sent nothing in that time. In its second turn an orphan grants the key to the silent coordinator. The others cannot read that grant, took it for a new term, and deferred.
That postponed the remaining orphans' second turns, so their grants came at 99, 165, 227 and 335 s after the death, and each renewed the deferral. A station without links came first in the order of claims,
and the standby replaced it at 445 s. 0.3.0 has the same rules. They do no harm if the standby claims before the first grant.

The invariant is that only a possible new term makes an orphan defer. An orphan now ignores a datagram that is a single grant for another station. A new term's frames, and its datagrams of several grants, still count.

| Case | Figure | Before | With adc11181 |
|---|---|---|---|
| 12 stations, 12 times of death | Takeover | 65 to 85 nine times; 375, 385 and 420 | 65 to 90 |
| `nets-relay-death`, 603, one run | Refused; bystander p99; worst window | 110; 530; 821 | 0; 186; 402 |

**The limit.** Capacity is not lacking: the report finds no congested cut, and ideal flooding under the same faults has a worst window of 26. It needs no time to notice a death, however.
The net carries 2.4 messages a second of about 145 bits, or 29% of its rate. With the timeout of 60 s, which tells a death from a fade, and an ordinary p99 of about 100, the limit is about 160 by calculation.
At the efficiency of 0.5 of a saturated net, each second of a pause takes 1.4 s to drain.

**What remains** is a known issue. With the fix, the stations show their first message from outside 193 s after the death, and two of them after 264 and 272. The takeover is followed by grants, joins and resumptions, which were not timed apart.
The median delay on that net then falls from 266 to its usual 37 in 900 s, which is an efficiency of 0.38. The small case of its test has a longest delay of 335 with the preset's latency, bit errors, frame sizes and stations' own messages, and under 200 without them. Seed 602 has its tail on the same kind of net in the same window, and was not traced or run again.

## Light and heavy load

The runs are the four *single nets* ([net-tails.md](net-tails.md)) of the first region of `nets`, on seeds 1 to 9, so 36 for each row. Each cell has the pooled p50 and p99.
The *sum* adds random pairs of the two directions, and is a model of the preset's figure. Nothing was refused. 1edc0cff has the variants.

### One message a second

The preset has a p99 of 55 to 58 against 50. On seed 601 the slowest 1% take 66: 30 in queues, mostly for a child's slot, 20 for repairs and 17 in transit. The nets are keyed for up to 93% of the time, with 4.6 repair symbols for each of data.

| Variant | Aim | Toward the parent | From it | Sum |
|---|---|---|---|---|
| Unchanged | | 16.9; 46.7 | 8.4; 23.7 | 26.1; 58.3 |
| At most two bursts a cycle below 15% load | A shorter cycle | 15.7; 45.0 | 9.9; 24.2 | 26.1; 57.3 |
| Slots of 340 bits in place of 680 | The same | 17.7; 63.5 | 8.1; 23.4 | 26.6; 74.2 |
| Slots of 1,000 bits | No second cycle for a long message | 18.8; 48.5 | 8.4; 25.6 | 28.1; 59.2 |
| Two siblings forward each frame unasked | No second cycle after a loss | 16.8; 46.3 | 8.4; 24.0 | 25.9; 57.8 |

None gains over 2%. The way to the parent decides, and its slot is both too short and too long: 1,000 bits lower that p99 from 46, 58 and 79 to 39, 50 and 69 on the three slower kinds of net, and raise it from 43 to 48 at 1,200 bps.
Eleven slots there take 16 s, half of it preambles, headers and guards. Longer slots on the slower nets alone, with fewer bursts at 1,200 bps, are the next trial.

### Seven messages a second

The preset has a p99 of 183, 252 and 213 against 150. On seed 601 the slowest 1% take 223: 107 for repairs and 98 in queues. A full burst has no time for parity, so a loss waits for a report and the next burst. These runs have 1,800 s of traffic.

| Variant | Aim | Toward the parent | From it | Sum |
|---|---|---|---|---|
| Unchanged | | 39.0; 165 | 31.1; 137 | 74.9; 230 |
| Above 35% load, a station without demand has a slot in every second cycle | Less time in slots | 37.9; 167 | 24.7; 123 | 68.7; 216 |
| Further bursts take up to 60% of the time in place of 48% | Time for parity | 42.9; 148 | 21.1; 112 | 69.7; 196 |

The second gains 15%, which would leave the preset near 180. At the ordinary load it changes little, with a sum of 103 against 102 on 12 nets of seed 501. It is not adopted, since it was run neither with faults nor on a whole preset. At this load and 100 or 150 bps it raises the two p99 from 119 and 123 to 158 and 139.
What stands in the way is the efficiency. The nets are keyed for up to 98% of the time and send 0.53 repair symbols for each of data, so a longer burst for one direction is a longer cycle for the other.

In one profiled run of a busy net with a takeover, 85% of the simulator's CPU time was in `StreamReceiver::insert_equation`. Dense rows and a table of products should shorten such runs.
