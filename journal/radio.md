# Half-duplex radios

All figures are from the simulator, on tuning seeds, one run each unless stated. The `radio` preset still misses its
target of a p99 of 300 s on most seeds; [Result](#result) has the present figures.

## The limit

The cut bound of `radio` is 14.7 messages/s, but it ignores what a frame costs and that a relay's one radio sends every
copy. A full frame of a 300 bps link takes 1.46 s of a 1,200 bps radio for 112 bytes, and 11% of such frames are lost
to random loss, bit errors and fades. That is 45% of the radio's rate.

A better estimate came from an offline plan: one Steiner tree for each room from the satellite gateways, rerouted 12
times with weights that grow with the load, and averaged. It assumes 150 bits a message, full frames, and no
acknowledgements, turnarounds or control records. It is a heuristic and not a bound.

| Seed | Busiest radio at 2.5 messages/s | Implied capacity | Mean of all radios |
| --- | --- | --- | --- |
| 1 | 99% | 2.5 messages/s | 23% |
| 2 | 72% | 3.5 | 23% |
| 3 | 70% | 3.6 | 23% |

So the preset runs at 70 to 99% of what a central planner with a tree for each room achieved. The first guess, from the
16% load on the tightest cut, was that capacity was plentiful and only the timers were wrong.

## The link layer

Both ends offered the whole rate of a link that they share. Queues grew in the modems, which caused overflows, false
losses and false failures. On `radio` with 100 servers (seed 1), accounting for the peer's airtime and for both modems in
the timeouts took overflows from 348 to 1, late frames from 655 to 6, and repairs from 98 to 13. It did not improve p99,
which stayed above 4,500 s because the trees overloaded links. Reporting to the trees the rate that preambles, turnarounds
and a small MTU really leave brought it from 4,718 to 1,764 s.

The remaining options were compared on a fixed tree of 100 servers at 1.5 messages/s, where the busiest radio is full.

| Change | p95 | p99 | Kept |
| --- | --- | --- | --- |
| The radio is charged half of each turnaround | 218 | 448 | No |
| It is charged none, since other links use that time. The next rows each change this one | 83 | 159 | Yes |
| Resends go first | 77 | 123 | Yes |
| Requests after 16 saturation intervals instead of 8, and advisory records wait for a frame | 78 | 122 | Yes |
| Links with full frames go 20 s ahead | 98 | 181 | No |
| That, and bursts of full frames under one preamble (commit 566b6d9) | 113 | 195 | No |
| That, and bursts of frames of half the length, for fewer bit errors | 162 | 313 | No |
| A second frame, usually the tail probe, offered directly behind each long frame | 197 | 464 | No |

Bursts were expected to be the main gain, and all three forms lost, with 22 to 133 buffer overflows. The likely reason is
that the node cannot see when its radio really transmits. The peer's frames shift the first frame of a burst, another link's
frame gets between, and the second pays a preamble that the node has not counted. Bursts need a modem that reports the
end of a transmission.

Parity had no consistent effect on half-duplex links (p99 of 161 s with it and 123 s without on a fixed tree; lower with
it on two meshes) and takes airtime that the peer needs, so it is off there. Every frame on such a link can then start the
receiver's hole timer. The sender no longer infers anything from send times, which removed the last false loss on a
lossless half-duplex network.

## The trees

At 300 servers the trees made 10,000 parent moves in 50 minutes. A move on a radio takes longer than the interval to the
next decision, so its own records probably looked like congestion and caused further moves.

| Seed 3, 2.5 messages/s, 900 s to drain | Moves | p50 | p95 | p99 |
| --- | --- | --- | --- | --- |
| No hold after a move | 10,363 | 89 | 1,533 | Not delivered in time |
| Hold for 4,000 bits of the new link, and more frequent summaries | 7,644 | 74 | 838 | 2,063 |
| Hold for 10,000 bits, and more frequent summaries | 5,091 | 65 | 624 | 1,605 |

On seed 2 a hold of 20,000 bits alone took the moves from 9,952 to 3,522, p50 from 90 to 58 s and p95 from 1,190 to 936 s.
The hold is kept. A higher congestion threshold, half the assumed traffic and a higher reported link rate each left p99 between 1,700
and 1,800 s. What remains is queueing at a few relays whose radios the trees overload, and they include the ones that are
busiest in the offline plan.

With the hold alone, seed 3 has a p50 of 61 s and a p99 of 1,652 s at 2.5 messages/s, and 509 of 6,058 sends are refused.
At 1 message/s the p99 is 171 s, the worst server's is 1,272 s, and nothing is refused.

## Where the airtime goes

The 20 busiest radios of seed 2, from 600 to 1,500 s, as a share of all time. Turnarounds block a link, not the radio.

| | Before the changes below, while refusing sends | After, refusing none |
| --- | --- | --- |
| Messages and their headers | 37.8% | 40.3% |
| Preambles | 36.9% | 40.7% |
| Frame headers, tags, modem overhead and hints | 9.4% | 8.5% |
| Resends | 5.8% | 6.7% |
| Control records | 3.6% | 0.9% |
| Idle | 6.5% | 2.9% |
| Of the above, frames with only control records; with no content | 4.6%; 0.9% | 1.8%; 0.5% |

So acknowledgements and the upkeep of 16 trees, the first suspects, are small. The frame log showed four other causes:

- **Bits were priced alike on all links of a radio.** A 1,200 bps radio delivers about 230 bps through a 51-byte MTU and 940
  through a 507-byte one. Gateways fed up to 14 camps directly, most over such small frames.
- **Overload was priced linearly,** so an added bit cost the same delay at 80% as at 120%. And once many servers reported a
  delay, moves stopped: 1 in five minutes.
- **The cold start filled the gateways beyond the warm-up.** Each camp needs about 22 kbit of names and lineage, and again
  after an early move. A 51-byte frame held one control segment of 160 bits in 320 bits of space.
- **Links took equal turns,** so the link that fed a subtree fell behind first.

## The limit with shared trees

Simulated annealing chose every camp's parent in each tree, to minimize the sum of the eighth powers of all utilizations. It
assumed 153 bits a message, frames of the best length with 4 bytes unfilled, the true loss rates, free satellite links, and no
upward traffic, turnarounds or control records. It was a scratch program, and gives an attainable layout, not a bound.

| Seed | Busiest radio, 16 trees | Tenth busiest | Busiest, 4 trees | Implied capacity, messages/s |
| --- | --- | --- | --- | --- |
| 1 | 105% | 60% | 106% | 2.4 |
| 2 | 77% | 62% | 83% | 3.2 |
| 3 | 76% | 62% | 83% | 3.3 |
| 4 | 77% | 59% | 78% | 3.2 |

## First structural changes

Refusals hide differences, so these runs accepted every send. The figure is the share of deliveries later than 300 s, on
seeds 2 and 3, with 40 minutes of traffic. Equivalent settings differ by up to a third of it.

| Variant | Late |
| --- | --- |
| The old design with segments of 136 bits | 27.4%, 17.9% |
| All of the next five changes | 22.7%, 15.4% |
| Without airtime priced for each link | 24.5%, 18.0% |
| With preambles still charged to the receiver | 24.8%, 16.8% |
| Without shorter messages filling a frame | 22.1%, 16.5% |
| Without a move waiting for its acknowledgement | 25.4%, 12.7% |
| Without a lead of up to 40 s for any link with a queue; with 120 s | 24.8%, 15.0%; 23.4%, 15.9% |
| All five, and a higher advertised link rate | 28.8%, 18.1% |
| All five, and 8 trees; 4 trees | 21.1%, 16.7%; 22.8%, 19.4% |
| All five, and the delay curve straight from 90% instead of 76% | 16.1%, 13.3% |
| All five, and moves continue in a general overload | 16.4%, 10.4% |

No change was large alone. The last two rows pointed at the cost curve. Together, a quadratic overload cost, the modem's utilization
advertised in steps of about 4%, moves during an overload, deferred slow links at the start and a lower traffic guess gave
7.7% on seed 2. An evolution strategy over 37 constants (88 runs) then favoured a cubic cost, a higher weight for the
parent's modem, a still lower guess and later tail probes. A second one over 20 constants (96 runs) gained little more.

## Each part of the final design

With refusals, 40 minutes of traffic, seeds 1 to 4 with two loss seeds each. Both figures are geometric means of the 8 runs, and
differences under about 10% in p99 are noise. The reference for the first block had a reserve of 0.15.

| Variant | p99 | Late |
| --- | --- | --- |
| Reference | 417 | 1.50% |
| No lead for a backlogged link that feeds many servers | 455 | 1.97% |
| No filling of frames with shorter messages | 437 | 1.69% |
| Moves need a gain of 56% instead of 42% | 447 | 1.77% |
| Three times the damping of moves in a general overload | 418 | 1.66% |
| Congestion records get 0.8% of a link instead of 3% | 405 | 1.50% |
| A loss report is repeated after 7.2 saturation intervals instead of 2 (kept) | 391 | 1.27% |
| A reserve of 0.3 of a radio's airtime (kept) | 377 | 1.32% |
| *With both kept changes, and:* | | |
| Linear overload cost | 468 | 1.73% |
| No deferral of slow links at the start | 429 | 1.75% |
| The ordinary traffic guess | 431 | 1.88% |
| The ordinary weight of the parent's modem | 435 | 1.66% |
| The ordinary summary budget | 377 | 1.43% |

The larger summary budget had one of the two strongest effects in the first search, and has none in the final design.
On four runs each, a gain of 42% instead of 30% took seeds 1 to 4 from 822, 323, 495 and 271 s to 850, 277, 341 and 274 s.

These showed no effect and were dropped: delaying a radio node's claim to be a root by 160 s (p99 496 and 376 s against 411 and
486 s), a longer memory of earlier moves, and a higher upstream price with a lower tail exponent. Feeding the links'
queues back into the modem's advertised load had no correlation with the result in the search.

**Refusals** came mostly from the general price: 30% of the servers reported a delay, because the one frame that a slow radio link
is filling counted as 20 s of queue. That frame no longer counts.

## Result

One hour at 2.5 messages/s, commit 9f7f6b6. At 9723eae, 40 minutes gave a p99 of 1,051, 1,254, 1,514 and 683 s, with 12 to 28% refused.

| Seed | p50 | p95 | p99 | Worst server | Refused, of about 9,000 |
| --- | --- | --- | --- | --- | --- |
| 1 | 54 | 205 | 900 | 1,978 | 48 |
| 2 | 53 | 187 | 339 | 1,303 | 4 |
| 3 | 49 | 181 | 511 | 1,735 | 1 |
| 4 | 53 | 171 | 253 | 1,529 | 0 |

Seed 1 needs more than its busiest radio has, even in the annealed layout. On the others the tail comes from one to three gateways
that stay overloaded, where relief needs several camps to move together, and from messages held behind a backlog after a move. Preambles
are the largest remaining cost.

## Moves without loops

Moves onto half-duplex links skipped the `Verify`, because it raised the p99 two to four times
([tree-balance.md](tree-balance.md#moves-without-loops)). A temporary counter, which followed the parents after each change, found 30 to 44
loops in each `radio` run. Of the 218 on seeds 1 to 6, 114 formed in the first 300 s, 86 in the rest of the warm-up and 18 later, and 77 had three
or more nodes. Two of 400 healthy fuzz seeds had one, long after the cold start. They are now `moves_onto_half_duplex_links_form_no_loop`.

These rules were rejected by argument, and not built:

| Rule | Why not |
| --- | --- |
| Feasibility by depth, otherwise `Verify` | After a verified move to a deeper parent, the subtree still advertises its old depths, and a new ancestor can move below it at once. Verifying only the deeper moves had also been measured as too slow |
| A node without children moves at once | Three such nodes can choose each other in a cycle, and a `Graft` can be in flight |
| Graft at once, and switch requests after the `Confirm` | The tentative loop already corrupts the interests, which decide whom a node asks |
| Sequence numbers from the root, as in Babel | Each move to a deeper parent still needs a round trip to the root |

The kept rule gives each node a label that only rises and never exceeds its parent's; `docs/protocol/transport.md` specifies it. A request climbs only to
the first ancestor with a sufficient label, and the answer stays true. So a node keeps no plan, asks up to 30 s before its hold ends, and decides with
current estimates. A `Confirm` had to be used at once, and a move in one tree cancelled the plans in the others. We did not measure which of
these differences matters most. A `radio` run has about 3,400 requests to a candidate and 2,000 to a parent, for 1,800 moves.

| `radio`, seeds 1 to 6 | p99 | Geometric mean | Refused | Loops |
| --- | --- | --- | --- | --- |
| Unchecked (e7b7c5c) | 887 / 300 / 358 / 284 / 1,622 / 716 | 562 | 50 | 218 |
| Labels (kept) | 1,118 / 266 / 642 / 270 / 1,519 / 411 | 564 | 30 | 0 |
| Labels, asking in only the most useful tree at a time | 1,036 / 263 / 527 / 298 / 1,847 / 592 | 600 | 36 | 0 |

The last row sends 62% fewer requests and gains nothing by that. The constants of the labels are first guesses.

The first version (40ccf3a) let an orphan ignore labels. Its repair then crossed the move of a neighbour that had chosen it, so the
kept version compares labels in a repair too. We expected slower repairs, and could not see any. The `radio` rows above are of the first version.
Each cell is the worst window of bystanders, and then the loops.

| Rule | `relay-death`, seeds 1, 2, 4, 5, 6 | `chaos`, seeds 1 to 3 |
| --- | --- | --- |
| `Verify` | 151 / 191 / 125 / 135 / 234; 0 | 357 / 171 / 334; 2 |
| Labels for moves | 137 / 170 / 266 / 136 / 122; 13 | 367 / 198 / 217; 8 |
| Labels for moves and repairs (kept) | 164 / 158 / 284 / 140 / 118; 2 | 311 / 140 / 233; 5 |

`relay-death` kills whichever relay is busiest, so the rows do not have the same faults. On seed 5 a relay that used to die for 360 s now dies
for good, its region then queues on a 100 bps link, and the p99 of all deliveries is 10,640 s instead of 202 s. We did not trace the rise on seed 4.

By the argument, a remaining loop needs a node that changed or dropped its root; the seven above were not traced. Of the first 1,800 healthy fuzz seeds from
2000000, nine have loops, all of two nodes and none closed by a voluntary move. Six of the nine had loops before too.

| Reporting seeds 12 to 14 | e7b7c5c | e803d26 |
| --- | --- | --- |
| `radio`, p99 | 927 / 597 / 266 | 325 / 690 / 270 |
| `radio`, refused | 0 / 4 / 0 | 0 / 4 / 0 |
| `relay-death`, worst window of bystanders | 119 / 164 / 185 | 130 / 145 / 149 |
| `chaos`, p99 of bystanders | 178 / 86 / 127 | 153 / 79 / 115 |
| `peak`, p99 | 40.2 / 42.4 / 40.7 | 40.3 / 43.1 / 40.5 |

With the first version, the p99 of `peak9` on seeds 4 and 5 fell from 75 and 329 s to 63 and 95 s.
