# Capacity

All figures are from the simulator, on `peak` with 300 servers and tuning seeds, one run a seed. A pair is the p99 and the worst server's p99, in seconds.
Over several seeds it is the geometric mean of the p99, and of the mean of the ten worst servers. Tuning runs had no hints, and admission's general price
was switched off, since it was being changed. Equivalent settings differ by about 10%.

## The problem

The capacity was 9 messages/s against a bound of 14. An hour at 10 messages/s gave 184/1,052, 261/1,929, 109/568, 108/593, 350/2,008 and 156/618 on
seeds 21 to 26. The slow camps were always in groups behind several links of 100 to 300 bps. Counters for each link showed two causes:

- A full link carried text for only 56% of the time. Headers took 24%, frames 11 to 13%, and control records and resends the rest.
- Some links of a group had queues of 200 to 1,400 s, while others had none and spent 20 to 30% on short frames. Yet almost no tree moved.

## Header bits behind a queue

Headers took 45 to 54 bits a message on the full links, against 31 on an idle one. We logged each item on those links (seed 22). Its codes had been fitted to
idle links, and a queue defeats three of them:

| Field, mean bits behind a queue of over 10 s | Before | After | Cause and change |
|---|---|---|---|
| Minute | 3.7 | 2.2 | It was relative to the sender's clock. It is now relative to the frame's previous message |
| Room clock | 7.3 | about 5.8 | Trees with different queues reorder a room. The windows now reach further back |
| Start | 5.7 | 4.8 | 28% of the items start behind the stream's last one, as after an urgent message has overtaken them. They needed an absolute number, which grows with the log |

Those are computed from the log. An adaptive arithmetic coder would save a further 1.7 bits on the stream, 1.3 on the room and 1.0 on the user, or 2.5% of
a message. It needs a model that both ends agree on despite lost and reordered frames, and was not built.

## Why the trees stood still

The first guess was that the damping of moves in a general overload was to blame. Removing it changed nothing. Printing each node's estimates
showed the real cause. A link with a queue of 5 s was modelled at 140% utilization and 237 s of delay, and one with a queue of 271 s at 100% and 60 s. A queue
lowered a link's advertised rate by 1.5% every 10 s, and the rate recovered by 0.15%. After the first minutes every link of a group had had a queue, so all of them
advertised about 60% of their rate, and each move looked worse than staying.

That was an integrator behind an integrator, since the queue already sums the overload. The advertised rate of a dedicated link now follows its present queue.

Each row adds to the one before, on seeds 21, 23, 24 and 26 with 30 minutes of traffic:

| Messages/s | Change | Result |
|---|---|---|
| 10 | The new header codes, and full frames behind a backlog of 20 s | 109/288 |
| 10 | The rate is proportional to the queue, which is to drain in 200 s | 98/213 |
| 11 | The same, in 120 s | 169/390 |
| 11 | A link counts as full at 70% instead of 77%, the feedback starts at 5 s and is smoothed, and frames are full from 10 s | 150/377 |
| 11 | A message gets a lead for its age; three seeds, on which the row above has 142 | 135/291 |

The last two rows also had a quarter of the airtime for congestion records. That seemed to gain 6% alone. Limited to the delay levels of servers on thin links with a queue, it gave
178/391 against 168/371 on eight seeds at 11 messages/s, so it was left out.

A trace of the worst servers led to the last row. Their slowest messages had spent 330 to 480 s on one hop whose queue never exceeded 100 s: each move put them at the
back of another queue. Over a whole hour at 10 messages/s on six seeds, the lead alone takes the worst server from 148 to 657 s down to 184 to 394 s, and leaves the p99 as it is.

Full frames first applied to every frame with an urgent message, which a test of an isolated order on a 100 bps link rejected. Such a message keeps its short frame
unless another preceded it within a minute.

## What gained nothing

| Change | Compared with | Result |
|---|---|---|
| Queues count as stalls whatever share of the servers is delayed; or less a share-dependent amount | 140/399 | 145/396; 138/403 |
| No damping of moves in a general overload | | 146/351 |
| The old feedback, 2.7 times as fast | | 176/369 |
| The upstream price x 0.8 instead of 0.35 | | 154/369 |
| A link counts as full at 88% | 98/213 | 133/248 |
| That, with a flatter cost of overload and 30 s between moves | | 153/263 |
| A queue is to drain in 500 s | | 123/274 |
| No queues as stalls | | 100/222 |
| A lead for messages with a large subtree beyond the link | | 100/223 |
| Traffic estimates that adapt twice as fast or more | | 103/221 |

The runs of the first four rows were before the new header codes, and refused sends on some seeds.

## More trees

A thin link can only take whole trees, and at 11 messages/s one tree brings a group 25 to 110 bps. Twice as many trees halve those pieces.

| Trees | 11 messages/s, 30 minutes | Seeds that hold 11 messages/s for an hour | `headquarters` p99 | `long-fades` p99 | `radio` p99 | `peak` p99 |
|---|---|---|---|---|---|---|
| 16 (default) | 150/377 | | 43.9 | 176 | 374 | 35.5 |
| 24 | 121/306 | 3 of 6 | 45.4 | about 9% more | | 35.2 |
| 32 | 114/280 | 4 of 6 | 48.6; 47.2 with 16 stripes | 197 | 611 | 35.4 |

The hour-long runs had a quarter of the airtime for the delay levels of servers; with the default share, 32 trees held 3 of 6 seeds. `relay-death`, `blackout`, `flapping-links` and `uplink` did
not change. Each failure moves twice as many trees, which costs most on radios and on links that fade. Those and a dominant origin are the usual conditions in the field, while
11 messages/s is twice the expected peak. The default therefore stays at 16, and the capacity is 10. A large federation on steady full-duplex links can set `tree_count = 32`.

## Result

An hour on seeds 31 to 33, which were not used for tuning, at da2fc2d with default settings. Nothing was refused, and the independent checker found no violation.

| Messages/s | Seed 31 | 32 | 33 |
|---|---|---|---|
| 10 | 76/276 | 65/190 | 67/166 |
| 11 | 141/340 | 115/290 | 99/313 |

So the capacity is 10, 11 and 10. At 11 the links into the worst groups are all full, and relaying and frames take what the bound of 14 leaves out.

## The p99 at 5 messages/s

It is about 35 s, against 19 s on the fastest paths and 22 s with ideal resends. A quarter of the slowest 1% is loss recovery, much of it on a thin camp's idle link toward the root, where one lost frame delays a
whole room by 14 to 20 s. Nothing below gained more than 0.4 s:

- Twenty-one changes of the cost's weights, the layout, frame lengths and parity, each alone on two seeds: 36.1 to 37.5 s against 36.3 s.
- A loss report in an empty frame of its own, ahead of the next long one: 35.4 against 35.4 s on four seeds. The rest of the recovery is two latencies, the reordering window and the probe.
- That, and 200 s of cost for each unit of loss on an origin's way to the root: 36.0 against 35.5 s.

A copy over a second link would remove that delay. It was not built, because its way to the root can meet the first copy on a link, which breaks the limit on crossings.

## A second attempt at 11 messages/s

Seeds 21 to 26 with 25 minutes of traffic, as the geometric means of the p99 and of the worst server's.

| Variant | Result |
|---|---|
| 3002439 | 166/388 |
| Requests in digest order, and no queued messages for rooms that have left (kept). The next rows each change this one | 159/432 |
| Queues ordered by receivers beyond the link for each bit | 148/436 |
| Congestion records get 0.8% of a link instead of 3% | 159/415 |
| `Skipped` from an age of one minute | 157/397 |
| 32 trees | 141/363 |
| 32 trees on 16 roots, five seeds | 135/351 |

None comes near 120/300. With 32 trees on 16 roots, the worst server of `headquarters` rose from 125 to 170 s, so the count is not derived from the map.
The scenario fills a cut to as much as 88% at 200 bits a message. A full link spends about 206: 130 on text and its length, 41 on headers, 17 on frames, 10 on control records and 7 on resends. One tight group
also received 31% more copies than distinct messages, since its inner links were full too. Fewer header bits were estimated at 3% in all, and not built.

On `radio`, seeds 21 to 26, the kept row took the p99 from 404 to 335 s. It was 380 s without the order of requests, and 367 s without the dropping. Two traced seeds were left with gateways whose radios stay overloaded.

## What perfect trees would carry

The bound of 14 counts each cut alone. But a node takes all rooms of a tree from one parent, which must fetch those that it does not follow. A scratch program took the simulator's trees at 11 messages/s and the true
rate of each room on each tree, and annealed the parents for a convex cost of all links, at 190 bits a message. Annealing proves no bound.

| Seed | 21 | 22 | 23 | 24 | 301 | 302 | 303 |
|---|---|---|---|---|---|---|---|
| Load of the fullest cut | 0.84 | 0.85 | 0.84 | 0.88 | 0.85 | 0.85 | 0.82 |
| Fullest link of the simulator's trees at one moment | 1.57 | 1.37 | 1.22 | 1.31 | 1.45 | 1.17 | 1.18 |
| After single moves with exact costs | 1.09 | 1.14 | 1.06 | 1.11 | 1.19 | 1.10 | 1.07 |
| After annealing | 1.07 | 1.14 | 1.04 | 1.10 | 1.19 | 1.09 | 1.05 |

So the best fixed trees that we found load some link 25 to 40% more than the fullest cut, and 11 messages/s holds only because trees keep moving. On a shorter run of seed 301, annealing left 105 links above 95% with 16 trees, 82 with 32
and 57 with 128. With 32 trees that each carry a quarter of the large rooms, it left 43. Reaching 13 probably needs such routing by room, which an origin's single order across rooms prevents.

## Even trees and a higher guess

That program also showed trees with 0.13 to 1.60 messages/s, against a mean of 0.69. The layout limited a tree to 1.25 times the mean, so two remote roots got almost no origins. And the trees formed for a guess
of 6.6 messages/s, so hundreds of moves followed when the links were already full. An hour at 11 messages/s, with the adaptive header coder, on seeds 21 to 26 and 301 to 303, all used for tuning:

| Variant | Mean p99 | Mean worst server | Seeds within 120/300 |
|---|---|---|---|
| Before | 106 | 535 | 3 of 9 |
| A limit of 1.05 times the mean | 105 | 432 | 5 |
| That, and a guess of 10.5 messages/s (kept) | 102 | 311 | 5 |

Nothing was refused. With 25 minutes of traffic on seeds 21 to 26, the three rows give `peak` a p99 of 35.9, 35.6 and 36.3 s; the last two also counted 28 header bits, and left queues one tree at a time.
The worst window of `relay-death` went from 152 to 143 s. The worst server of `headquarters` rose from 117 to 142 s on five seeds; of ten seeds, one has 225 s (171 s before) and the others at most 173 s.
On four seeds of `long-fades`, 165/502 became 162/619.

Both changes apply only to dedicated links. Elsewhere, the two together took `uplink` from 28 to 37 s and `any-to-any` from 31 to 36 s, and the limit alone took `radio` from 286 to 340 s.

These gained nothing beside the limit of 1.05, which had 140/298. They are means of six seeds with 25 minutes of traffic, before the adaptive coder:

| Change | Result |
|---|---|
| A price inherits 70% of the parent's instead of 10% | 145/326 |
| The traffic added above a parent is computed from the subtree's rooms | 145/396 |
| Both at full weight, with the upstream price x 0.6 | 194/490 |
| A tree's own rate is learned five times as fast | 150/341 |
| The layout expects more traffic from well-connected servers | 150/438 |
| Trees leave a queue one at a time. It also doubled the live delay in a test of catch-up | 151/335 |

Counting 28 header bits instead of 38, as the adaptive coder needs, gave 111/283 against 112/308, and failed that same test.

## Fresh seeds at 2b2a744

11 messages/s holds on seeds 401 and 402, and on none of 403 to 407. The worst server of `headquarters` exceeds 180 s on two of seeds 401 to 409, with 205 and 181 s.
