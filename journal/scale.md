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
