# Scale: 3,000 servers and a simulated week

No run had exceeded 1,000 servers or a few hours, so growth with size and with age was unknown. All figures here are from the
simulator, one run each, through `cargo run --release -p thicket-sim --example scale`.

## Measuring

**Memory.** All nodes share one heap with their simulated disks and the checker, so the process's size says nothing. The
example forks, stops each node in the child, and counts the bytes that this frees. The parent's run is not disturbed.

**Cold start** was first the time until a node has every log. That is the time of the slowest origin for nearly every node
(median 840 s, maximum 1,235 s at 1,000 servers), so it became a share of pairs: half after 175 s.

**Repair** was first the time until all trees span again: 135 s, 420 s and over 600 s at 100, 300 and 1,000 servers. That looked
like growth, but at 300 servers it was five camps whose only remaining link had 100 bps. The median affected server needs 30 to
50 s at every size. The tail at 1,000 servers was not traced.

## Names at every graft

A repair or a restart named every log in both directions, at 48 bits each, ahead of later control records and data. That is 144 s
of a 100 bps link at 300 servers. Only voluntary moves sent a digest. Now every graft does, and the child waits for the
reply if the names would take longer than a round trip. This change alone, on tuning seeds:

| Figure | Before | After |
|---|---|---|
| `relay-death`, worst window's bystander p99, seeds 1 to 3 | 185 / 294 / 135 s | 165 / 240 / 134 s |
| Refused sends in those runs | 0 / 4 / 9 | 0 / 96 / 8 |
| 1,000 servers, bystander p99 in the two windows after the kill | 53.2, 50.0 s | 49.5, 45.4 s |
| 1,000 servers, median and longest repair | 40 s, over 600 s | The same |
| 1,000 servers, cold start | 1,195 s, 9.1 kB a link | 1,185 s, 9.0 kB |

The gain is smaller than expected, since the `Open` and the `Want` of each log remain. The cold start cannot gain: the
names are new to the receiver. Ending its linear growth needs logs that are announced only where their rooms are wanted. That was not
built, because the lineage record and the search for lost messages rely on every server knowing every log.

## The week

`scenario generate week --nodes 50 --rate 1 --seed 1` has 1,007 faults, of which about 100 are wipes. Its first complete run, at
9723eae, kept every promise, but the median heap grew from 248 to 645 kB and the largest from 805 to 2,553 kB. Dropping each part of a
node separately showed these causes:

| Cause | Evidence | Change |
|---|---|---|
| A settled log kept a channel on each link until the session ended | By reading; now a test with 120 restarts | `replication/release.rs` |
| Its coverage kept up to 16 old room sets | Day 4: 74 kB a node on average, 573 kB at one relay | Restricted to the node's own rooms: 39 and 217 kB, for 12.8 against 12.0 kB of control a link that day |
| Two event buffers kept the size of the largest release of held messages | Up to 696 kB in one of them | They shrink |
| Coverage vectors and control queues kept their largest size | Capacity 6 to 11 times the length; 2 MB in one node's links | They shrink |

The guess was that settled logs were the main cause. It was wrong. With the wipes replaced by kills, at 0.4 messages/s, the old
code went from 236 to 315 kB at the median, and the code with the first three changes from 203 to 289 kB. Most of the
growth came from wiped nodes, which fetch a history that is longer each day.

**Settled logs still stay in memory,** at about 200 bytes of heap for each start of any server, or twice that just after their
vector has doubled. Two ways to remove that were not built:

- Eviction, with loading on demand. Session tables refer to logs by index, and the test for `recovered` follows lineage through all of
  an origin's logs, so an error would show messages out of order. Backfill and retention would load the logs again.
- A packed form of about 80 bytes, which is still linear, and which every scan of the logs would have to handle.

## The figures at 574a35f

They have not been measured again. Complete logs have since moved to disk, so a start no longer adds to the heap for ever.

### A week

```sh
thicket scenario generate week --nodes 50 --rate 1 --seed 12 --out week
cargo run --release -p thicket-sim --example scale -- days week/scenario.json
```

This has a daily load cycle and about 1,000 faults. Seeds 12 and 13 have 50 servers, and seed 14 has 100. At commit `d1e2ccd`, none violated
a promise or refused a send.

| | Day 1 | Day 4 | Day 7 |
|---|---|---|---|
| Median server's heap, kB | 196 / 198 / 246 | 293 / 279 / 355 | 286 / 302 / 334 |
| Largest heap, kB | 629 / 800 / 1,208 | 785 / 974 / 2,073 | 935 / 1,009 / 1,507 |
| Control records a link, kB a day | 13 / 10 / 9 | 16 / 21 / 16 | 21 / 27 / 22 |
| Crossings, millions a day | 0.8 / 0.8 / 1.8 | 1.4 / 1.0 / 2.8 | 2.1 / 1.8 / 4.0 |

Control traffic grows with the crossings, because each wiped server fetches a longer history. Every start of any server also adds about
200 bytes to every server's heap, permanently.

### Growth

```sh
cargo run --release -p thicket-sim --example scale -- growth --nodes 1000 --seed 12
```

This simulates the built-in `peak` preset: a cold start and 70 minutes without traffic, 20 minutes at peak, and 10 more after the
busiest relay is killed. The figures are from commit `36867d1`, and no run violated a promise.

| Servers | 100 | 300 | 1,000 | 3,000, seed 12 |
|---|---|---|---|---|
| Messages/s | 5 | 5 | 17 | 50 |
| Control records a link in the first 70 minutes, kB | 1.4 / 1.4 / 1.3 | 3.2 / 3.4 / 3.2 | 9.0 / 9.0 / 9.3 | 33.8 |
| The same in 20 minutes at peak, kB | 0.3 / 0.2 / 0.2 | 0.2 / 0.3 / 0.2 | 0.8 / 1.6 / 1.0 | |
| Median server's heap at the end, MB | 0.2 | 0.5 | 1.1 | |
| Largest heap, MB | 1.0 / 1.2 / 1.0 | 2.0 / 1.8 / 1.9 | 7.0 / 6.1 / 5.9 | |
| Cold start until half of all pairs are connected, s | 60 / 65 / 60 | 90 / 100 / 85 | 170 / 175 / 165 | 430 |
| Until all are, s | 200 / 160 / 160 | 380 / 360 / 335 | 1,095 / 1,220 / 1,095 | 3,295 |
| Repair time of the median affected server, s | 45 / 45 / 45 | 50 / 35 / 40 | 45 / 40 / 45 | |
| Longest repair time, s | 265 / 110 / 125 | 225 / 570 / 115 | 535 / 270 / over 600 | |
| p99 in the 5 minutes before the kill, s | 35 / 38 / 35 | 40 / 42 / 41 | 42 / 45 / 42 | |
| Bystander p99 in the 5 minutes after it, s | 36 / 103 / 46 | 60 / 59 / 138 | 48 / 48 / 43 | |

The heap is the protocol's state alone; a daemon adds its configuration, SQLite and the client API. Two servers are connected when one
has stored the first record of the other's log. A server's repair time is the time for which any of the 16 trees lacks it.

**Where the design ends.** Every server keeps a position in every other server's log, so control bytes, memory and the cold start grow
linearly. A 100 bps link needs about 1.1 s for each server in the federation before its camp receives from all of them, and
a busy relay needs about 6 kB. Thicket suits 1,000 servers. At 3,000 it still delivers, but a thin camp's cold start takes nearly an
hour, and a daemon would exceed 32 MB.

## Two untraced outliers at c901d35

With 1,000 servers, the worst server has a p99 of 126, 2,131 and 186 s on seeds 301 to 303. [The causes](layout.md#cascades-of-moves)
were found later. On `rejoin` seed 301, the bystanders' worst window is 750 s, against 60 s at 574a35f. Seeds 302 and 303 have 81 and 64 s.

At 7b27eda, on the fresh seeds 401 to 403, the worst of 1,000 servers has 150, 329 and 121 s, so one seed still misses 180 s. The window of `rejoin` is 81, 74 and 70 s, against 90, 84 and 76 s at 574a35f.
