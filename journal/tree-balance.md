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

## What limits the result now

- **Capacity** ends at the worst server, not at p99. Groups of three to six camps sit behind a few 100 to 600 bps links. Each tree
  should enter such a group once, but it often enters twice, because undoing that needs two nodes to move together. After a move, the
  backlog becomes catch-up and gets a tenth of a full link, and later messages are held behind it.
- **Relay death** is slow only where it removes capacity. The slow deliveries spread evenly over the trees and concentrate on 3 to 20
  camps that depended on the dead gateway. Those that can no longer carry their rooms fill the links of neighbours that could.
- **At 1,000 servers** the cold start sends about 100 bits a log over each link of its tree, which takes a 100 bps link beyond the
  10-minute warm-up.

Not tried: choosing the tree for each origin, splitting one origin over trees, and a second tree for urgent messages only.
