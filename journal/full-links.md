# Why links stay full among 3,000 servers

Figures are from the simulator unless they say *model*, and are one run a cell, in seconds. *Large* is `peak --nodes 3000 --duration-s 1800`, seed 501. **That seed was also used to find the causes,** and
no other was run. The runs used a build with counters, in which the changes were switches. The commit "Keep the flow model and the variants of tree balancing in the history" has the switches of the trees, and the model.

## Where the time went

With scoped logs, *Large* had a p99 of 63 against a limit of 23. The slowest 1% took 87: queueing 53, propagation 16, serialization 11, order 4 and resends 3.
Nine of the ten costliest hops were HF links of 600 or 1,200 bps from three gateways, 99% busy. The trees had not chosen badly among those: **every large link into the three groups of camps was full.**
One group of ten had 5,450 bps of links and rooms of 2,845 bps. It received 3,910 bps, since a tree enters it several times, and frames, resends and records took most of the rest of its usable links.
A camp there receives 4 messages a second, so ten of them are the whole slowest 1%.

| Change, each on top of the last | p50 | p99 | p99 of each 5 minutes | Worst server |
|---|---|---|---|---|
| None | 17.0 | 63.0 | 73, 63, 58, 50 | 304 |
| A tree can always move, and the assumed traffic is 0.022 messages/s a server | 16.4 | 60.4 | 70, 59, 55, 47 | 354 |
| Destinations end at a wait of 3 s, and servers' levels get 1% of a link toward a child | 16.3 | **48.4** | 63, 50, 41, 39 | **215** |
| Target | | 45 | | 240 |

The two changes of a row were not run separately. The kept code differs from the last row in three details: it slows the levels only on a link with a queue, keeps the 30 s on a link that fades, and asks 40% instead of 45% of a move around a silent link.

**Trees were locked.** A move had to save 58% of the cost, times one plus the tree's recent moves. After one move that exceeded the whole cost for 150 s, and after two for 500 s. A dump of every estimate among 1,000 servers showed trees on a full link
beside one at half the cost, and 10 moves in 100 s in the whole federation. The penalty now multiplies only the 18% of a small federation, so nothing changes up to 304 servers. The assumed traffic, 105 messages/s, also exceeded the physical limit of 77.

**Destinations grew with the federation.** A subtree has a smaller share of an origin's rooms, so a message skips more numbers. Links omitted their descriptions from a wait of 30 s, and the full ones settled just there. Bits a message in frames of over 200 bytes, in the first 5 minutes:

| Destinations | Stream | User | Length | Start | Room | Clock | Skipped count | Minute | Other |
|---|---|---|---|---|---|---|---|---|---|
| 15.5 | 10.5 | 7.4 | 7.2 | 4.2 | 3.8 | 3.1 | 3.0 | 1.3 | 2.6 |

The guess had been the room's code. `Congestion` records were another 4 to 8% of the content of links of up to 600 bps.

## The model

A program moved the 16 trees of 3,000 servers by the same costs against fluid queues, in 20 s a run. It found the same three groups. It promised too much of the first change, 49 to 39, because it counted 165 bits a message where the links spent about 180.

| *Model*, seed 501 | p99 |
|---|---|
| 155, 165, 170 and 180 bits a message | 37, 39, 41, 47 |
| At 180: exact marginal costs of all ancestors, for free | 45 |
| At 180: the added traffic from the subtree's rooms, and half of the parent's price inherited | 49 |

So ten bits a message are worth three times as much as perfect information.

## What gained nothing

Seed 1 without hints. A cell is the p99 and the worst server's.

| Variant | 300 servers, 12 messages/s | 1,000 servers with scopes |
|---|---|---|
| None | 165/372 | 41.2/153 |
| Each server of a subtree pays a share of the delay that its path causes others, so that they leave together | 189/462 | 48.5/224, with a required gain of 40% |
| 32 trees | 189/645 | |
| A third of the trees leave a queue at once, and recent moves multiply a ratio | 173/337 | |
| A move must save 20%; and with the lower assumed traffic | | 43.2/159; 40.0/179 |
| Destinations end at a wait of 3 s (kept) | 158/379 | |

The first variant was aimed at a node whose neighbours are all its descendants. It has no candidate, and none of those gains by leaving alone.
At 5 messages/s among 300, a lower assumed traffic and a required gain of 8% took the p99 from 34.0 to 33.3.

With 300 servers only the destinations change. These are of seed 501, with the 3 s on all links:

| Scenario | Before | After |
|---|---|---|
| `peak` | 36.4/55 | 36.2/57 |
| `headquarters` | 42.2/196 | 44.2/209 |
| `new-rooms` | 57.6/345 | 54.4/325 |
| `overload` | 71.3/211 | 75.7/210 |
| `power-loss` | 72/227, at e70d4daa | 72.7/221 |
| `relay-death`, bystanders; their worst window | 45.1/124; 69 | 44.5/173; 78 |

The last row is worse, as it could be if moves had to request more numbers again. It is one seed, and we accept it for the gain among 3,000.

## Other traces

- **The hop of 32,000 bps that was 3% busy** has no window to wait for. In `mixed-faults` with 600 servers and scopes, 217 messages waited over 20 s on such a link. 89% of those waits ended within 160 s after hubs had died, or hubs or camps had returned.
  The message lay at a hub until somebody requested it, and the tables count that as queueing.
- **`mixed` with 300 servers** has its ten costliest hops on nets, from stations to their parents. No change of the trees can reach its p99.
- **`rejoin` seed 501** had a worst bystander of 370 against 66 with 0.3.0. With a cut of 40 minutes instead of 120 and no hints, both have 90, and catch up in 2,800 and 2,843. The full length
  without hints has 370 again, and a catch-up of 7,824. The five worst bystanders are all camps of the rejoined region, and three of them hang on links of 150 bps from one gateway. The bystanders' p99 is 36. So a camp that counts as
  caught up is probably delayed by the catch-up of its neighbours. Its slow deliveries were not traced, nor which change caused that.
- **The test of live latency during a catch-up** has 16 to 21 s on six further link seeds, against its limit of 30. Nothing was changed for it.

## Age

Each of 37 servers restarts every 400 s. All share one room, so every origin is a room peer, which is the worst case. Three leaves have one link of 100 bps, and the room then has a message every 20 s.

| The leaf has its backlog after | 2 restarts | 90 restarts |
|---|---|---|
| A restart | 110 | Nothing was missed; two sends took over 50 s |
| A cut of 20 minutes, 60 messages | 225 | 246 |
| A lost disk, about 140 messages | 429 | **5,123** |

Strangers' restarts [cost nothing](scope.md#results). A room peer's cost a lost disk about 1.4 s of such a link each, since every log needs its header, a request and a filtered range. A camp with 300 room peers would need about 10 hours, by proportion.

## Memory

Real processes. An idle daemon with the roster of 3,000 servers had 56 MB of private memory. The roster of the file was held three times, the core's twice, and each of 12,434 rooms had 700 bytes of empty local state.
Sharing those gave 34 MB, and returning the parser's freed memory 27 MB. The protocol's state, 1 to 4 MB at the median server, comes on top. It was not measured under load again.

A server that joins 4,000 open rooms in 150 s peaks at 88 MB instead of 220, and gets the next message. While 16 grafts are unacknowledged, changes of rooms share one. That run also merged changes of servers, which changed the timing of a recorded fuzz seed and is not kept.
`provision` for 5,000 camps took 17.8 s and wrote 74 MB.

## What stands in the way

| Figure | Now; target | Obstacle | Next step |
|---|---|---|---|
| *Large*, p99 | 48, and 50.5 with a worst server of 268 at c77bce23; 45 | The first 10 minutes. A room's size says nothing of its traffic, and the busiest has 14 times the mean. Meanwhile `Summary` records are 15% of a thin link's content | Keep the rooms' rates across restarts. Find the gain that a move should need with several seeds |
| `power-loss` with 3,000 | Bystanders 91 and all pairs 138, on seed 501 at c77bce23 with sends until 3,300 s; 60 and 120 | The same groups are over 80% full, so by calculation a minute's backlog takes over four to drain | |
| Capacity with 300 | 10; 12 | At 12, all links into the slowest groups are full, and [the best fixed trees overflow at 11](capacity.md#what-perfect-trees-would-carry) | Trees by room. That needs a request for each log and class of rooms, and was not built |
| `peak` with 300, p99 | 36; 30 | On seed 1 the slowest 1% take 40: propagation 17, resends 11, serialization 8, queueing 4. A lone frame has no partner for parity | A second copy toward the root, which the limit on crossings forbids |
| A lost disk after 90 restarts | Above | A header for each log | A lineage entry that closes all logs whose messages have expired |
| A leaf's control records in a nightly stop | 3 to 5 bps among 1,000; 10 among 3,000 | Not run among 3,000. By calculation `Unreachable` takes about 7 bps there | |
