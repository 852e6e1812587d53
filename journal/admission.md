# Admission

## Problem

Queues build at thin camps, many hops from the origins. In `overload` they must cause `busy`; in `laggard` similar queues
must not. The cuts of four seeds showed the difference. At the base rate, over 30% of the camps in `overload` are behind
a cut that is 37% full, so they saturate together. In `laggard` 7 to 10% are over 100%. So congestion starts only when a
quarter of a room is delayed, and then persists, so that the few slowest count too.

A mean origin sends one message in 12 s even during the burst, too few for a window or a bucket per room. Refusing at
random would reward retries. We chose one debt per server. Replaying the workloads at a fixed price of 12 s refused 1% of
the base load and 24% of the burst, and 48 s refused 15% and 50%: a small price is harmless.

The signal lists servers, not rooms, since only members know a private room's membership and 300 is fewer than 1,250.

## Policies compared

Simulator, `overload` with 300 servers, seed 1, hints removed, bodies of 133 bits, one run each. The p99 is that of the
worst 5-minute window. "Large" is the rate of normal messages in large rooms relative to before the burst. Rows marked *
ended the burst after 20 minutes, so the unrestricted start weighs more in both rates. Tree code changed between groups of rows.

| Policy | Worst p99 | Accepted/s | Large |
|---|---|---|---|
| Room price from the list of servers, at most 120 s (commit 6255be5, with a slow release) | 1,985 s | 12.0 | 1.39 |
| * Recent messages stay live across a move; catch-up gets a fifth | 1,326 s | 10.7 | 1.50 |
| * The same, an origin's share 0.7 instead of 0.25 | 1,332 s | 11.0 | 1.46 |
| * The same, earlier onset, twice the price | 1,112 s | 9.9 | 1.13 |
| * General price from the share of delayed servers, for all rooms; moves damped; at most 120 s | 791 s | 6.8 | 1.08 |
| * The same, at most 300 s, no catch-up term in the trees | 635 s | 8.1 | 1.17 |
| Guaranteed rate: at most 70 s, small rooms exempt from the general price | 977 s | 9.9 | 1.23 |
| The same, moves damped by 0.5 instead of 3, no catch-up term (958 s with only the latter) | 1,500 s | 11.2 | 1.45 |
| **Drain first: at most 300 s** | 492 s | 10.8 | 1.18 |
| At most 600 s, 1.5 times the price | 473 s | 11.0 | 1.01 |

The guaranteed rate is steady but never drains the first queue, because urgent traffic alone equals the earlier load of
the large rooms. Draining first halves the delay, and costs a sawtooth in large rooms: 977, 111, 499, 860, 340 and 1,050
messages in successive windows. The two differ only in `MAX_PRICE_S`.

## Wrong guesses

- **The list of delayed servers is small.** At the onset it has 250 entries. Paced at 3% of a 100 bps link, it arrived
  over 200 s late, and thin camps kept sending. One key for the share now travels ahead of it.
- **Rebalancing helps under overload.** Moves rose to 8,164. Each turned a live queue into catch-up, which held its
  successors until the burst ended: 1,206 s of the slowest 1%'s 1,885 s were waits for order.
- **A price without memory is stable.** With five origins that could each fill the link, it swung between 0 and 35 s every
  250 s. An exponential release still swung between 0.1 and 35 s. With additive increase one origin settles at 0.4 to
  0.6 s, and five stay between 1.4 and 10 s.
- **Slow draining was the trees' fault.** Saturated links were sending 48-byte frames; see `catch-up.md`.
- **The urgent queue can hold its own virtual clocks.** It drains at the full link rate, so a flooding origin's clock was
  reset every few seconds and other origins waited over 100 s. The clocks now outlast the queue.
- **Shedding may end when the price does.** It ended in the same commit as a refusal, before the client's reply.

## A few origins on one bottleneck

Accepted messages in each 5 minutes of the test `distant_congestion_refuses_normal_sends_until_burst_ends`, after the
first 10 minutes. The link carries about 500. The constants were chosen on this test; the table above used 0.002 and 20 s.

| Rate increase | Rise time 45 s | Rise time 100 s |
|---|---|---|
| 0.002 | 330 to 652 | **411 to 565** |
| 0.003 | 239 to 606 | 372 to 594 |

That was one seed, and a lucky one. An unrelated change made the test fail, and 6 of simulator seeds 1 to 12 then did. The
queue and the smoothed price are two integrators in one loop, so it had a limit cycle of about 10 minutes. Slower
constants only lengthened it. A proportional term, the smoothed price times (target / smoothed)^gain, damps it:

| Change | Range over 12 seeds | Mean | Seeds that fail the test |
|---|---|---|---|
| None | 239 to 729 | | 6 |
| Rate increase 0.0005 or 0.001 | 274 to 697 | 490, 514 | 12, 9 |
| Rise time 25, 50, 70 or 200 s | 197 to 834 | 477 to 530 | 9 to 12 |
| No rise while the target falls | 200 to 768 | 488 | 6 |
| Gain 0.1 | 279 to 667 | 498 | 6 |
| Gain 0.2 | 342 to 626 | 500 | 0 |
| **Gain 0.3** | **391 to 579** | 508 | 0 |
| Gain 0.3, and smoothing slowed near the target (not kept: one more constant) | 406 to 577 | 519 | 0 |

## A general price from the root, surges and slow start

p99 in seconds on 300 servers, with `--duration-s 2400`, on seed 1 (and 2). The constants were chosen on these runs.

| Onset of the general price | `overload` | `radio-overload` | `nets-overload` | Refused in `radio` at 2.5 messages/s |
|---|---|---|---|---|
| 20% of servers delayed by 14 s | 232 | 1,101 | 1,124 | 372 to 521 |
| 40% | 283 | 1,519 | 1,194 | 3 to 6 |
| 40%, or 2.5 times the mean rate with 3%, price 120 s | 194 (201) | 1,019 | 895 | 0 to 6 |
| **40%, or twice the mean rate with 1%, price 200 s** | **174 (171)** | **893** | **480** | 0 to 6 |

The first 5 minutes decide every figure, so the time of the onset matters and the shape of the price hardly does. Delay alone
cannot be both early and specific: `radio` near its limit looks like the first minute of an overload. The rate of messages
separates them. In 12-server tests the surge price left the bottleneck idle (98 of 500 accepted), so small federations ignore surges.

Slow start alone took `burst` from 367 and 407 s to 38 and 40 s. Discounting the backlog of a restart took `blackout` from
about 1,000 refusals to 0. `laggard` refuses 15 to 120 sends with and without all this.

## A price for each room

All figures are from the simulator with 300 servers, one run each, in seconds. "Preview" is the p99 until an urgent message is shown or held.
The constants were chosen on seeds 21 to 25.

The design above did not hold on other seeds. With sends until 3,000 s:

| Seeds 21, 22 | `overload` | `radio-overload` | `nets-overload` |
|---|---|---|---|
| Before the general price moved to the root | 666, 625 | 1,710, 1,730 | 6,448 (seed 21; nothing was refused) |
| The design above (55c3469) | 290, 235 | 1,372, 1,184 | 1,274, 958 |

The reports showed why. On `overload` seed 21, 49% of the slowest deliveries crossed one 100 bps link. On `radio-overload` seed 22 they queued
at one gateway's radio for 1,100 s. The general price followed the mean of the slowest 2% to 20%, which ignores both. And with one debt a server,
a higher price for one room could not have helped: a server in debt refused all rooms alike, so its accepted mix was its offered mix. Small rooms fell
from 110 to 15 messages in 30 s whenever they had any price.

| Way to tell rooms apart | Verdict |
|---|---|
| A token bucket for each room and server | A server sends too rarely in one room. Prices would be hours, and each bucket's first token is a burst. Not built |
| One bucket, and a send needs its cost in tokens | Cheap sends starve expensive rooms at a busy server. Not built |
| A debt for each room, replayed from the server's last sends at present prices | Kept. It also replaces the two special rules for rising and falling prices |

With that, a room's price became the general price times a factor for its size and one for its slowest members. The general price became a multiple of
the interval at which servers sent before the overload: 200 s had been 3.3 such intervals on `overload`, and 1 on `radio-overload`, where it refused almost nothing.
These three changes were only measured together. The rows then change one thing each, or what they name:

| Variant | `overload` 21, 22, 23 | `radio-overload` 21, 22 |
|---|---|---|
| First version: price exponent 0.8, tail factor (t / 60 s)² | 252 | -, 382 |
| Tail from 40 s | -, 181 | 426, 339 |
| Twice the general price | 201 | 414, 360 |
| Half the general price, tail from 35 s and up to 40 | -, 208; large rooms swing by 3.1 | 494, 375 |
| 1.5 times the price, tail from 50 s, and a surge needs no delayed server if it fills the root's link | 186, 113, 129 | 410 |
| That, with 2.5 times the price and exponents of 0.4 and 1.5 | 114, 79, 92 | 360 |
| That, with twice the price, exponents of 0.3 and 1.2, tail from 35 s, a higher surge price and release in 300 s | 97, 67, 81 | 320 |
| **The same with release in 120 s** | **94, 68** | **306, 263** |
| Release in 240 s and a surge price of 7 intervals | 88; refusals last 5 minutes longer | 321, 252 |

A high price with a low gain beat a low price with a high gain. The reports are minutes old, so a steep response oscillates. Accepted messages rose
from 8.3 to over 10 a second in the worst window although the delay fell, because rooms without a late member are no longer refused for the others.

### Wrong guesses

- **A message's age tells live traffic from catch-up.** Wall clocks on nets are wrong by up to an hour, so the root counted between none and a quarter of the
  messages, and the surge was noticed after 150 s. Using the live flag took `nets-overload` from 739 and 678 to 358 and 344 (seeds 21, 23). We first blamed
  the share of rooms that the root receives. The estimate from sequence numbers gained nothing there by itself, and stays because it makes the base interval independent of the root.
- **A smaller allowance for a net's turn finds an overload sooner.** At 0.75 cycles, `nets-overload` seed 21 had a p99 of 148 s, but only because the price had
  started at the ordinary load. The smaller allowance now applies only once there is a general price.
- **A surge and a few delayed servers mean an overload.** No preset has a quiet period. With 5% of the traffic until 1,800 s and the ordinary peak after it, `peak` refused
  2,916 of 6,000 sends: the trees need a few minutes to adapt, which delays up to a quarter of the servers, and the refusals then made each recovery look like a new surge.
  Only delay from before a surge now counts, and a quiet time no longer sets the base rate.
- **Any root may judge a surge.** On `chaos` the root of a small partition took its healing for one. A root in a minority now computes no price.
- **The urgent quota can follow the price.** At a twentieth of the room's price, or a share that grew with the delay, it refused 180 to 1,300 urgent messages on
  `nets-overload`, where they were not the cause. It also failed where they were: with 64% of `overload`'s burst urgent, the p99 was 1,101 s and the preview 415 s.
  The root now measures the urgent rate itself, which gives 152 and 68 s. With the threshold at 1.0 instead of 1.3 times the base rate it gives 123 and 65 s, but that is too near the ordinary burst's 0.7.
- **Charging a long message by its bits is enough.** It was accepted on a debt of zero, and then closed its camp for hours. Limiting its cost to 300 s was not enough either:
  a quiet server on a full 300 bps link had a price under 0.7 s, and accepted 8 kB. Any price now refuses it.

### When to start and to stop

Starting too late costs delay, and starting without cause refuses thousands of sends. These were decided on traffic of our own: copies of
a preset's messages added to it, or most of them removed.

| Question | Tried | Result |
|---|---|---|
| How much earlier delay shows that a surge will not fit? | 1.5% of the servers on average | Missed `radio-overload` seeds 24 and 25, which have 0.9%: 742, 886 |
| | 0.3% | 237, 289, but the peak after a quiet time refused 2,904 again |
| | 0.3%, for a surge of 2.4 to 6 times | Still 2,917: the rate fell below twice its mean for seconds, and that counted as steady |
| | **0.3%, up to 6 times, and steady only after 5 minutes without a surge** | 3, 0 and 0 refused on seeds 21 to 23, with a p99 of 126 to 148 s while the trees adapt |
| When is a delay without a surge general? | At 40% of the servers | `peak` at 10 messages/s refused 1,700 to 2,000 sends with a p99 of 80 to 150 s |
| | **And the slowest at 80 s** | 185, 0 and 0 on seeds 21, 23 and 24. It costs a slow rise to five times the rate: 218 s instead of 85 |
| Which federations heed surges? | From 150 servers | With 100: `overload` 466, `radio-overload` 1,432, `nets-overload` 2,112 |
| | **From 30, since the price now scales** | 99, 376, 1,632 |
| How is one camp's flood kept from counting? | Skip an origin that is among the last 4 | Nets deliver in runs, so the root saw 9 of 25 messages/s |
| | **Count at most 1 message/s of an origin** | With 100 servers 97, 283, 390. With 40: 174, 389, 1,243 |
| How much of a net's wait is a delay during an overload? | Beyond 1.5 cycles | `nets-overload` previews of 257, 215, 252 |
| | **Beyond 0.75** | 226, 211, 232. With 0.45 and 0.75 on later code: 178, 180, 194 and 188, 184, 187 |
| | All of it | 216, 193, 213, but the refusals never ended |
| When does it end? | When the 10-minute mean is back at 0.9 of the base rate, and 10 minutes more | On nets, over 20 minutes after the burst |
| | **When the 1-minute rate is under 1.15 of it and few servers are delayed, and 5 minutes more** | Within 10 minutes |
| Do long messages count toward a net's delay? (20 reports of 8 kB in 17 minutes on `nets`) | With a quarter of their bits | 20 refused, but orders were shown after 1,002 s at p99 |
| | **In full** | 1,822 refused, 256 s |

A new parent's backlog refused 7 to 140 sends on `nets-relay-death`, and catch-up 3 to 20 on `nets-rejoin`. Both now count as a restart's backlog, and refused none on four seeds each.

A returning region's recent messages looked like a surge at the root: `rejoin` seed 101 refused 577 sends, and none with surges switched off. There is now no surge
while the number of connected servers is rising. That gave 0, and took `chaos` seed 21 from 2,903 to 9.

The threshold of 0.3% is fragile, since it depends on how well the trees work. After later changes elsewhere, `radio-overload` seed 32 missed the surge and went from 237
to 1,146 s. With 0.03% its refusals start after 25 s instead of 233 s. That value was not checked for false starts.

A stronger price did not shorten the preview on `radio-overload` (247 s against 237 s with a third more). It stays between 200 and 265 s, and `radio` without
any overload has 217 to 277 s, so the remainder is in the links.

Other traffic on seed 21 or 22, each on the version of its time:

| Traffic | p99 | Preview | Refused |
|---|---|---|---|
| `overload` on links ten times as fast | 31 | 20 | 0 |
| `peak` with five times the rate for 2 minutes in every 10 | 96 | 44 | 6,740 |
| `peak` with four times the rate for 30 s | 46 | 36 | 600, which is more than the spike's 450 |
| `uplink` at five times the rate | 202 | 78 | 15,788 |
| `nets` rising to five times the rate over 25 minutes | 568 | 183 | 23,439 |
| `overload` with 20 reports of 8 kB, each followed by an order | 111 | 57 | 24,365, none urgent |
| One coordination room at 15 times its rate | 480 | 72 | 11,298, also in other rooms |
| One region's room at 20 times its rate | 257 | 50 | 8. Under a quarter of its members were late, by up to 1,900 s |

The last two are the weak cases. A surge is detected for the federation and not for a room, so the first refuses too widely and the second too little.

## Not tried

A surge test for each room at its origins, which see all of its traffic.

Shortest-first order. Queueing
is 2.7 s of the slowest 1%'s 45.6 s on peak, which bounds what any order of the live queue can gain.

## Three needless refusals

| Symptom | Cause | Change |
|---|---|---|
| 479 refusals on `relay-death` seed 7 | After a root's death, the rate at tree 0's root fell to a sixth for 20 s and then doubled, with too small a change of its connected share | That share counts half while a tree has no majority, which gives 0. Seed 5 had [another cause](#refusals-after-faults) |
| One refusal on `flapping-links` seed 22 | A room of two servers, one of them late, refused its third message in 101 s | A small room's own price spares 8 messages in 10 minutes, which gives 0 |
| A quiet user beside a flood was refused in 2 of 24 runs of the fairness test's scenario | After a rise of the price, the replayed sends of the flood filled the limit of all users | They no longer accumulate for the others |

`radio-overload` seed 32 had a p99 of 236 s again after the changes to repair, so the threshold of 0.3% stays, and is still fragile.

## Refusals after faults

We logged the price and the delays behind each refusal, and each message at the root of tree 0.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `relay-death` refused 30 to 509 sends on seeds 4, 5, 7, 8, 10, 301 and 302 | On the two that we traced, half of a regional room was left behind 100 or 200 bps. On seed 5 that room had 37 bps of those camps' 300 to 400, so its price drained nothing | A room is spared if it has under a quarter of the traffic of its delayed members' larger rooms | 0 on all seven |
| `chaos` refused 456 to 1,199 on four of seeds 301 to 310 | False surges. A silent link stays in the trees for 150 s, so after a short partition nobody rejoined | Late messages start no overload, nor does a root whose subtree has no majority | 0 on seeds 301 to 310, and on 1 to 10 but 9 |
| `chaos` seed 9 then refused 367 | The root had made no update for minutes, as in a pause of its process | That counts as a rejoin | 0, on a later commit |

Age had failed before because clocks differ. It is now relative to the least age of the same origin. In a replay of the logs, a margin of 75 s left 89 to 100% of the rate at the onset of six real overloads. It removed
over 40% at the start of nine of eleven false ones. With the first two changes, `overload` and `nets-overload` are identical on seeds 21 to 24, and `radio-overload` differs on one, with 293 against 290 s.

A room created at run time is not spared, since only its members know its traffic and its servers.
