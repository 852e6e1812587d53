# Balancing the trees

All figures are from the simulator on the acceptance presets, tuning seeds 1 to 4, one run each unless several are listed.
Tuning runs have 25 to 30 minutes of traffic, so the start counts twice as much as in a full hour. `peak9` is `peak` at 9
messages/s. A pair such as 59/277 is the p99 and the worst server's p99, in seconds. The worst server's figure varies by a
factor of two between equivalent settings. Steps 1 to 5 used shortened bodies with an interim text model, at 121 bits a message.

## The problem

The first cost model kept every promise, but at 184 bits a message and 5 messages/s it left two 600 bps links full for the
whole run: p99 was 1,936 s, while the tightest cut was about half full.

## What was tried, in order

| Step | Change | `peak9` | `uplink5` | `uplink9` |
|---|---|---|---|---|
| 1 | Delay, external cost and upstream price; 8 trees | 759/2,098, 907/1,846 | 623/1,871 | collapse |
| 2 | 16 trees | 343/1,298, 495/1,660 | 471/1,724 | collapse |
| 3 | Round model, moves need a 20% gain, upstream price x 0.3, a crossed move is undone | 143/1,099, 95/742 | 65/992 | collapse |
| | The same without queue feedback | 869/2,043, 734/1,912 | 69/1,162 | collapse |
| | The same with 5 s of overlap instead of 20 s | 130/1,004, 210/1,244 | 246/1,133 | collapse |
| 4 | Full frames on saturated links; tail weights; parity, from [loss-recovery.md](loss-recovery.md) | 87/1,002, 82/795 | 188/393 | 1,035/1,597 |
| | Constants from an evolution strategy | 66/712, 59/709 | 49/132 | 653/1,348 |
| 5 | The receiver sets a frame interval; roots favour fast modems more | 58/277, 59/552 | 36/98 | 60/284 |

**Queue feedback.** A receiver cannot measure more traffic than its link carries, so an overloaded link looks 85% full to it.
The sender now lowers its advertised rate while a queue persists.

**The round model.** The first model added frame overhead to a modem's utilization, so a modem with eight active links looked
saturated at a third of its real capacity. Every node fled every parent: 21,000 moves in a run. Frames grow with load, so
overhead only lengthens the transmitter's round.

**A wrong guess.** Links stayed full at a modelled load of 436 of 600 bps, and old messages fetched after moves were the suspect.
The bit counts showed two messages a frame behind an 800 s queue. The link sent 0.5% faster than its token bucket filled, so a
backlog drained the bucket and every frame shrank to 48 bytes.

**The receiver's modem.** On `uplink` round trips reached 60 s with empty send queues. Senders with spare airtime put each message
in its own frame, and 4.6 such frames a second are 2,160 bps into a 1,200 bps modem.

**A flow-level model** ran the real tree code against fluid queues, at 5 to 12 s a run instead of 80 s. It was a scratch program and
was not kept. It ranked settings for `uplink` well, but gave 60 s for step 1 on `peak9`, because it lacked the token bucket bug.
Four generations of an evolution strategy on it set the weights in `tree/cost.rs`. It also showed that pricing upstream links at
full weight doubles the moves (2,300 against 1,091 without it) for no gain in p99.

## Cheaper moves

With the final text model (124 bits a message), at 10 messages/s, seeds 1 and 2. "Old" counts crossings by messages over 4 minutes old.

| Variant | p99/worst | Old |
|---|---|---|
| Request from both parents for 20 s | 205/1,669, 265/1,913 | 8,965, 8,449 |
| Graft, `Flush` and `NameDigest` first, requests 16 s later | 229/1,571, 202/1,737 | 5,269, 6,328 |
| And frames fill the MTU once messages wait 20 s | 123/1,080, 133/1,262 | 4,262, 4,754 |
| And `Flush` is not passed on toward the root (kept) | 97/1,573, 155/1,320 | 3,721, 3,321 |

## Settings that changed little

At 9 messages/s, seeds 1 to 3. The rows after the second include it where marked with +.

| Variant | p99 | Worst server |
|---|---|---|
| Start | 63, 62, 72 | 501, 246, 403 |
| Feedback of 1.5% a step instead of 5% (kept) | 59, 58, 68 | 318, 215, 373 |
| Repairs of up to 100 numbers always ahead of live messages | 73, 68, 131 | 307, 400, 479 |
| Summaries limited to 1.5% of a link instead of 4% | 61, 68, 89 | 454, 536, 643 |
| 150 s between moves, longer penalty | 62, 63, 97 | 614, 348, 894 |
| Moves need a 30% gain | 63, 60, 87 | 735, 300, 572 |
| + Catch-up gets 25% instead of 10% | 62, 58, 68 | 480, 355, 363 |
| + Usable share 0.72 instead of 0.8 (0.77 kept) | 57, 59, 71 | 372, 366, 312 |
| + Delay curve straight from 88% instead of 80% (76% kept) | 64, 65, 107 | 824, 505, 786 |
| + Upstream price x 0.7 | 60, 61, 65 | 361, 523, 258 |
| + Initial traffic guess 45% higher | 61, 60, 91 | 646, 279, 599 |
| + 32 trees, with 65% more moves | 60, 62, 66 | 360, 363, 158 |

## What limited the result at that point

- **Capacity** ends at the worst server, not at p99. Groups of three to six camps sit behind a few 100 to 600 bps links. Each tree
  should enter such a group once, but it often enters twice, because undoing that needs two nodes to move together. After a move, the
  backlog becomes catch-up and gets a tenth of a full link, and later messages are held behind it.
- **Relay death** is slow only where it removes capacity. The slow deliveries spread evenly over the trees and concentrate on 3 to 20
  camps that depended on the dead gateway. Those that can no longer carry their rooms fill the links of neighbours that could.
- **At 1,000 servers** the cold start sends about 100 bits a log over each link of its tree, which takes a 100 bps link beyond the
  10-minute warm-up.

## The worst server on shared modems

At 9 messages/s the worst servers of `uplink` and `any-to-any` had 100 bps modems. They need about 60 bps of messages, and a frame
costs 312 bits more. The frame log showed two or three parents offering such a modem 115 to 200 bps, so its queue dropped frames and the
resends added to it. On `any-to-any` it also chose its peers blindly, since all its links have its own rate.

Each row adds to the one before. The figures are the worst server's p99, with 30 minutes of traffic; `-` was not run.

| Change | `any-to-any`, seeds 1 to 4 | `uplink`, seeds 1 to 4 |
|---|---|---|
| Commit 9723eae | 1,810, 2,116, -, - | 703, 417, -, - |
| The frame interval may last until 15 s after a frame's reception and holds tail probes; a move waits for its acknowledgement, and pauses other moves | 1,689, 1,563, -, - | 131, 131, -, - |
| A slow node replaces slow peers | 392, 1,023, 391, 363 | 133, -, 124, 365 |
| It starts with one parent; the radio changes, with a lower traffic guess | 383, 611, -, 644 | -, -, -, 392 |
| Other parents cost it twice as much, its link's queue is discounted, and senders throttle to the receiver's queue | 1,537, 261, -, 1,718 | -, -, -, 137 |
| It ignores queue feedback and backlog, explores later, and gets fewer summaries; backlogged links get more turns | 182, 139, 110, 228 | 112, -, -, - |

The wrong guess was that a better frame interval would suffice. The lasting cause was a loop: the receiver's own limit built a queue at
the parent, the parent advertised a lower rate, and the node moved trees to a second parent. Each move cost 10 to 20 s of its modem. A move
also switched its requests after 16 s, before the `DigestReply` had crossed the slow link, and so named every log again.

Discounting the link's queue on all shared modems, not only slow ones, gave p99/worst of 63/297 against 56/137 on `uplink` seed 4, and
67/339 against 68/1,718 on `any-to-any`; it was dropped. A traffic guess of 0.014 messages/s a server instead of 0.022 suits radios, but took
`peak9` from 61/320 to 85/544, so only nodes with radios lower it.

One hour at commit 9f7f6b6, or, for seeds 1 and 4 at 9 messages/s, a build just before it:

| Rate | `any-to-any` | `uplink` |
|---|---|---|
| 5, 30 minutes | 33/95, 34/100 | 35/76, 35/69 |
| 9 | 54/114, 54/117, 53/115, 60/255 | 56/125, 57/112, 57/121, 54/123 |
| 10 | 63/147, 64/275 | 68/135, 68/120 |
| 11, 30 minutes | not run | 231/1,062, 284/1,298 |

## A cubic cost of overload

Above its knee the delay curve now grows with the third power; [radio.md](radio.md) has the reason. Alone it took `peak9` seed 1 from
66/332 to 61/320. With all changes up to 9f7f6b6, those to replication included, an hour of `peak9` gives 57/200, 58/299 and 68/196.
At 10 messages/s, 30 minutes give 119/542 and 108/624.

On `relay-death` seeds 1 and 2, the bystanders' p99 is 52 and 92 s. With the linear curve and the earlier tree estimate it is 52 and 89 s, and
at 9723eae it was 51 and 98 s. Seed 2 refuses 286, 189 and 2 sends in these three, nearly all in two regional rooms.

## Moves without loops

A healthy-path failure ([fault-testing.md](fault-testing.md#loops-silence-and-a-long-pause)) came from a node that moved below its own descendant.
We had assumed that such loops were rare. A temporary counter, which followed the parents after each change, found 7 to 67 in each run of
300 nodes. Simulator, seeds 1 to 5. `relay-death` gives the worst window of bystanders, and the others the p99, in seconds.

| Rule for a voluntary move | Loops in `peak9` | `peak` | `peak9` | `relay-death` |
|---|---|---|---|---|
| At once (8a29bbd) | 131 | 38.0 / 38.7 / 40.7 / 39.2 / 41.9 | 58 / 56 / 69 / 60 / 112 | 144 / 162 / 96 / 190 / 124 |
| After a `Confirm` through the new parent | 4 on four seeds | 38.1 / 39.6 / 43.6 / 40.6 / 43.0 | 110 / 102 / 180 / 134 | 93 / 705 / 111 / 421 / 188 |
| The same, if the move is still useful then | 2 | 37.7 / 39.4 / 41.0 / 40.5 / 41.0 | 59 / 59 / 74 / 62 / 144 | 100 / 258 / 108 / 81 / 168 |
| The third row, but at once if the new parent is nearer the root | 22 | 38.2 / 40.2 / 42.2 / 40.4 / 41.1 | 57 / 58 / 64 / 61 / 104 | |
| The third row, planned at 0.7 of the required gain | 1 | | 59 / 59 / 69 / 70 / 170 | |
| The third row, started at 1.25 of it | 0 | | 58 / 60 / 68 / 68 / 730 | |
| The third row, with the hold restarted by the move | 1 | | 58 / 56 / 68 / 65 / 146 | |
| That, and a `Confirm` answers only earlier `Verify` records (kept) | 0 | 37.9 / 39.0 / 41.9 / 39.2 / 40.9 | 60 / 59 / 71 / 75 / 329 | 151 / 191 / 102 / 125 / 135 |

Without the second evaluation, capacity falls, probably because a node plans several trees onto one link before any of them loads it. The last row closes a
race that remained in about 1 of 2,000 healthy fuzz seeds: a `Confirm` on its way down answered the `Verify` of a node that it had already passed.
The kept rule had no loop in its 15 runs. It slows balancing by a round trip to the root, which shows only near capacity. The fourth row avoids that cost, but
keeps a sixth of the loops, and a loop breaks a promise. The other rows differ from the kept one by a condition or a factor in `tree/moves.rs`.

On `radio` the round trip is far more expensive, which we noticed only in the final acceptance runs. Each cell is the p99 and the sends refused.

| Move onto a half-duplex link | Seeds 1 to 3 | Seeds 12 to 14 |
|---|---|---|
| At once (8a29bbd) | 956 / 258 / 396; 34 / 0 / 1 | 482 / 608 / 323; 0 / 5 / 0 |
| Verified | 1,335 / 922 / 913; 470 / 16 / 48 | Over 1,000 refused on 12 and 13 |
| Verified, with all trees held from the plan | 1,143 / 536 / 1,031; 174 / 9 / 3 | |
| The same, but at once if nearer the root | 1,203 / 285 / 650; 48 / 0 / 0 | |
| Verified only if the candidate is deeper | | 2,088 / 1,694 / 1,768; 409 / 302 / 9 |
| At once (kept) | 1,127 / 252 / 343; 30 / 0 / 2 | 927 / 597 / 266; 0 / 4 / 0 |

Radios could therefore still form loops. The fifth row was rejected on the reporting seeds. Labels have since replaced the `Verify` for moves
on all links; see [radio.md](radio.md#moves-without-loops).

## Which tree an origin uses

With `origin mod 16`, the trees carry 0.5 to 2 times the mean. Before building a protocol for anything else, the simulator was given
the assignment for free, from the true send rates and roots. Seeds 1 and 2:

| Assignment | `peak` | `peak9` | `uplink5` |
|---|---|---|---|
| `origin mod 16` (kept) | 38.3/63, 40.6/66 | 60/192, 60/268 | 34.5/76, 34.5/69 |
| Equal traffic on all trees | 38.8/56, 39.4/60 | 59/160, 58/259 | 35.1/93, 34.6/72 |
| The nearest root, with at most 1.15 times the mean on a tree | 37.8/53, 37.3/106 | 61/184, 74/368 | 30.0/120, 29.9/62 |

Equal traffic gains next to nothing, because parent choice already measures each tree. The heaviest origin sends 2.5 to 3.4% of all messages,
half of a tree's share, so whole origins suffice to equalize the trees. Splitting one was therefore not built. The nearest root gains 4.5 s on `uplink`
and up to 3 s on `peak`, reaches neither goal, and does not raise capacity. It would need every server to agree on an assignment that changes with the roots.

Not tried: splitting a camp's inbound load within one tree (32 trees, above, is the nearest measurement), and a second tree for urgent messages only.
