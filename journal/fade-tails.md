# Why `long-fades` stays above its model

Figures are in seconds, from the simulator with 300 servers unless they say *model*. A *short* run sends for 1,200 s. Each cell is one run, and equivalent settings differ by about 4 s at p99
and 2 s at p95. The commit "Try standing watches, queue watches and other answers to fades" has the counters and the variants, selected by environment variables.

The standing watches, and the destinations on thin links, were [removed again](link-targets.md#fewer-bits-on-thin-links).

## The slowest 1%, delivery by delivery

Counters logged each arrival, announcement, pull, watch and move, and the link model its fades. Each slow delivery was followed back to its slowest hop. Short run, seed 1, p99 128:

| Share | The slowest hop |
|---|---|
| 27% | A faded or draining parent link, and no direct neighbour had the message |
| 17% | None: the message waited for a filtered range, in three of four cases after a pull |
| 17% | A faded or full parent link. A neighbour had the message and did not announce it |
| 12% | A pull, mostly over 150 bps: waiting for the announcement, the window or the answer |
| 9% | A move of the tree |
| 9% | The message was announced, but the tree's copy still came first |
| 9% | Several hops, a leaf's only link, or the way to the root |

One link of 100 bps had 7% of these hops. A camp with 3,100 bps in total was a planned root, and a gateway hung below it.

## The model, given the product's costs

The separate model of the links was run on that run's fades, texts and most used parents. Then its assumptions were replaced by the product's, each row on top of the last.

| Model | p90 | p99 |
|---|---|---|
| Announcements, pulls and all detours | 40 | 82 |
| Detours only for messages with 40 or more receivers, which are mostly on their way up | 40 | 85 |
| A heartbeat after 6 s instead of 1.2 s | 43 | 90 |
| Announcements only after a stall (*) | 44 | 97 |
| The product's lengths: 26 bits an announcement instead of 14, 45 a pull instead of 12, 70 a watch instead of 16, and 8 to 33 more for a header | 48 | 109 |
| A silence timeout that is 1.7 times as long | 50 | 114 |
| The product, with few moves | 53 | 115 to 122 |

From (*) on, the parents are those of another run, and the model has no reports of queues. So no mechanism is missing that would explain the gap. Detours toward the leaves are worth 3 s, and were not built.
The target needs an announcement and a pull at a third of their length, and a frame every second or two on each idle link.

After a fade of 40 to 100 s, the product's link delivers as soon as the model's at 600 bps and above, and 5 to 20 s later on thinner links. Most of that wait is a probe, the report of the loss and a full frame.

## What was kept

| Short `long-fades`, seeds 1 and 2 | p95 | p99 |
|---|---|---|
| Before | 75, 80 | 128, 133 |
| Planned roots among the best servers; a camp's links share their evidence of fades; a share of outages below 20% has no price; destinations on all such links; a `Watch` reuses its list | 73, 82 | 121, 134 |
| And a standing watch from 450 bps, with pulls after 3 and 12 s instead of 8 and 18 | 71, 77 | 117, 129 |
| And earlier keep-alives, overdue peers and watches | 68, 75 | 115, 126 |
| Those rows also ignored a queue for 240 s after a fade. Without that, as kept | 68, 74 | 118, 122 |
| That, but every share of outages has its price | 69, 78 | 118, 128 |

The standing watch adds 3% to all bytes, and the earlier detection 2%. The choice of roots alone gave 123 on seed 1, and took a short `peak` from 35.6 to 34.4.
An earlier attempt found no gain in standing watches, with pulls after 18 s.

## What gained nothing

| Variant, seed 1 unless two are given | p99 | Without it |
|---|---|---|
| A sender with a queue of 18 s makes its child watch and pull the newest first, and content stops at the third request | 124 | 123 |
| 25 s of history for a watch, and detours over two links and through children | 116 | 115 |
| A standing watch on every link | 122 | 115, from 250 bps |
| A message leads its queue by 20 s for each doubling of its receivers | 120, 133 | 128, 130 |
| Full frames only behind a queue of 30 s | 120, 132 | 128, 130 |
| Pulls ahead of the link's own messages, and twice the share for announcements | 123 | 123 |
| Trees that keep thin links free; that leave more headroom; that have fewer hops | 133; 126; 125 | 123 |
| No move before 290 s of silence, and no price for outages | 122, and 448 for the worst server | 115, and 244, with fewer voluntary moves |

The wrong guess was again that covering more cases would pay. Each further announcement takes airtime from a link that the pulls need.

## `flapping-links` and `relay-death`

Sends last 1,800 s. No variant helped either.

| Variant | `flapping-links` seed 1: p99 | `relay-death` seed 2: bystanders' worst window |
|---|---|---|
| None | 331 to 343 | 96 to 100 |
| Outages are bridged by pulls, with no move before 250 s | 422 | |
| A move may fill a link to 0.9 of its usable rate instead of 1.4, and a queue stalls a third as much | 358 | 128 |
| Outages count three times as much as delay, and less in the rate | 365 | |
| Watches on queues, and a lead for messages with many receivers | 347 | 103 |

On `flapping-links`, a fifth of the slowest deliveries waited for a link without any working alternative, and 29% for a tree that moved after the message was sent. In the traced ones of those, it had first waited for minutes on a thin link that had taken too many
trees, or on none that worked. The simulator's limit for that run is 65 s. Moves are still needed: pulls alone are a quarter worse.

After the first death, over half of the slowest 2% waited in a queue or for a move, and the five worst hops were links of 300 and 600 bps near the dead gateway. Their queues lasted two minutes, while the trees moved between them.
Detection is not the limit. The model avoids this with a new plan from the whole map.

## Whole runs

Seed 501, one run a cell, without a violation. *Before* is 21e66908. *After* is 3d816e63 for `long-fades`. For the others it is that change on an earlier main, while it still ignored a queue for 240 s after a fade. Both have other changes too.

| Figure | Before | After | Target |
|---|---|---|---|
| `long-fades`: p99; worst server | 134; 372 | 131; 407 | 80; 230 |
| The same, seed 502 | 130; 395 | 129; 505 | |
| `flapping-links`: p99; worst server | 364; 3,023 | 371; 3,030 | 210 |
| `relay-death`, bystanders: worst window; worst server | 69; 124 | 75; 211 | 50 |
| `peak`: p99; worst server | 36.4; 55 | 36.3; 65 | |
| `slow-links` | 39.3; 109 | 38.9; 69 | |
| `metered` | 29.2; 66 | 29.2; 66 | |
| `overload` | 71; 211 | 73; 210 | |
| `mixed` | 48.2; 207 | 47.1; 136 | |
| `mixed-faults`, bystanders | 80.5; 1,390 | 81.4; 689 | |
| `radio` | | 671; 1,088 | |

So the 8% of the short runs shrank to 2% and 1% on new seeds, and the worst server is 9% and 28% slower. The cause of that is not traced. The unpriced share of outages is the first suspect, since the short
runs without any such price had a worst server of over 420. Compare whole runs with `CHANCE_OUTAGE_SHARE` at 0.

The four worst servers of seed 501 are one cluster behind a link of 600 bps that is 84% busy, and three of them became slower. The same cluster has the worst servers of `flapping-links`.

Without fades, what differs is mainly the choice of roots, and with it all trees and the relays that die. The worst servers then moved by a sixth or more in both directions. We take that for chance, but ran no further seeds.

**Real processes.** `long-fades` with 60 servers sent for 900 s in real time, with that same build. Its p50 was 15.6, its p99 144 and its worst server's 235, with no violation and an emulator lag of 5.4 ms at p99.
Three link seeds of the simulator gave 14.6 to 15.9, 108 to 156, and 177 to 319.

## Next

1. Shorten the records. A `Pull` spends 32 bits on its check and 25 on its type and segment. It could refer to the index of an announcement, if a wrong short ID were caught in the answer.
2. Tell a neighbour of short fades. A node that took every HF link to fade from its start made 380 repairs instead of 750. With fewer voluntary moves too, its p99 was 115 instead of 121.
3. Move a tree back as soon as its old link returns. One traced camp left a tree on 100 bps for 113 s after its 1,200 bps link had returned.
