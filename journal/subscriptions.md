# What a move, a rejoin and an absence cost

Every figure is from the simulator, and is one run unless it says otherwise. *Before* is 0.3.0. The bits of each record type came from a temporary counter in
`ControlSender::build_batch` and `DataWriter::write_item`.

The fault runs are `power-loss` and `blackout` on seed 1, shortened: sends from 600 to 1,800 s, and the fault at 1,100 s. Their figures are therefore higher than those of the full presets.

## The problem

Every server keeps a request for every other server's log. On 3,000 servers, one minute without power at a tenth of them raised the p99 to minutes, and a 100 bps leaf needed
half an hour after a cut. These are the control bits on links of at most 150 bps, in the ten minutes from 900 s of `power-loss` with 1,000 servers. Messages took 11.1 Mbit.

| Records | Before, kbit | With the lists, kbit |
|---|---|---|
| Names, and their digests or lists | 1,386 | 432 |
| `Open`, open `Want`, `Cancel`, `Subscribe` | 1,912 | 726 |
| Closed `Want`, filtered ranges, `Skipped`, `Extent` | 1,351 | 1,380 |
| `Successor` and lineage records | 1,035 | 1,066 |
| `Summary` and `Root` | 1,346 | 1,396 |
| `Unreachable` | 201 | 117 |
| All | 7,938 | 5,918 |

## The cheap costs

| Change | Its own gain |
|---|---|
| Messages for fewer than four servers start stripes only once one of them has a queue | The leaf's p99 in the case where four busy two-camp rooms pass it: 170 to 38 s. In the case where their stripes' names wait for it: 791 to 35 s. On seeds 501 to 503, at a later commit, the two have 31 to 52 s and 41 to 65 s. Neither case now has stripes, so they no longer test the ranges or the names |
| A stripe's ranges are deferred toward a subtree that has none of the origin's rooms | Under one bit for each of the origin's messages, in a chain of six; it was one item each |
| `Unreachable` as changes | 42 to 46% fewer bits of it after a power loss. Whole lists were 10% of the links' control bits in `mixed-faults` with 300 servers |
| A `Query` for an absent origin only if a message is known to be missing | It was 4% of the control bits of that run. A dead origin that has left nothing now causes none |
| Sparse rooms for each server of the roster | By calculation, 13 MB less in a daemon among 5,000. Not measured |
| Logs indexed by tree, and no scan of all logs, channels or servers every 10 s | The simulator's time did not change measurably on a loaded machine |

Dropping the open queries broke one case. If a station closes while its gateway is off, and the holders restart, the gateway learned of the last message only from
their audits, after 660 to 900 s. A parent on a net now queries for its unreachable stations itself: 45 to 60 s.

Together these took the bystanders' p99 of `power-loss` with 300 servers from 86 to 76 s, and left the worst server at about 400 s.

## Lists instead of one digest

The plan was one digest for each tree, of each log's last message in the child's rooms. It was not built, because reading the code showed that it could not match after a move.

- Coverage is held for a set of rooms and servers. A child's interest includes its own servers, so a new parent has coverage for none of its history, in any log.
- To vouch from the last matching message, the parent would have to request each log's whole tail from above. That is more than the child's exact position costs.
- Ancestors could state the last message of each added room instead. But a root holds all rooms only since it became the root, and a relay forgets at a restart. After exactly the faults that matter, that statement would list every log.

The positions also really differ, since each link defers its filtered ranges by a different amount. So a new parent is sent them, and only a former parent gets a digest. These sizes are from the codes:

| Part | Before, bits a log | Now |
|---|---|---|
| Names, if both ends know the same logs | 86 for the tree | About 110 for each 64 logs |
| Names, if one log differs | 47 in each direction | 5, and a full name for what differs |
| Requests to a new parent | 20 | About 7. That grows with the logarithm of the logs' lengths |
| Requests to the former parent | 12 | About 100 for each 64 logs |
| Cancelling | 9 | None |

Set sketches and bucket hashes were estimated for the names. With a tenth of the origins restarted, buckets of eight logs nearly all differ, and a second round costs more time than 5 bits a log.
The child sends the tags, because it is usually the outdated end: the parent then knows both candidates, and notices an ambiguity.

| Run | Version | p99 | Bystanders | Worst server | Longest catch-up |
|---|---|---|---|---|---|
| `power-loss`, 300 | Before | 120 | 86 | 408 | 443 |
| | The cheap costs | 114 | 76 | 402 | 446 |
| | And the lists | 117 | 83 | 294 | 325 |
| `blackout`, 300 | Before | 117 | 39 | 544 | 428 |
| | Both | 117 | 39 | 279 | 266 |
| `power-loss`, 1,000 | Before | 149 | 82 | 735 | 717 |
| | Both | 136 | 82 | 455 | 510 |
| | The same at a later commit | 139 | 80 | 473 | 537 |
| | And whole ranges | 129 | 75 | 490 | 582 |
| | And idle names | 130 | 76 | 425 | 580 |

The lists help the thinnest camps, and hardly the p99. Differences of 5% are within what a change of timing alone causes.

## Whole ranges and idle names

**Whole ranges.** A `Graft` makes each ancestor request its children's deferred ranges again, for the larger interest. Each such request got 2.5 filtered ranges, since a relay
first stated the parts that it knew. It now waits up to 30 s for the rest: 1.7 ranges on links below 2 kbps, and 1.4 instead of 2.2 on the fastest.

**Idle names.** A start costs each link about 130 bits: the `Successor`, its request, and the end of the old log. For an origin that shares no room with the subtree these now wait behind messages.
With 1,000 servers most origins are room peers, and the gain is within the noise. On a busy 100 bps leaf, 186 restarts of strangers within 90 s delay a message by at most 20 s instead of 41.

Not built: a name that implies its request. Names run ahead of messages hop by hop, so it would save one round trip in all, and 30 bits in the direction that is rarely full.

## A leaf among 1,000 servers

Five leaves have one 100 bps link each, and a room with a message every 20 s. The federation sends 1 message/s. Seed 501:

| The leaf | Its backlog | Complete after, s | Live messages take under 50 s from, s |
|---|---|---|---|
| Was cut off for 20 minutes | 66 messages | 262 | 200 |
| Restarted | 3 | 163 | 100 |
| Lost its disk | 74 | 265 | 200 |
| Started for the first time | 77 | 270 | 200 |

The last column has steps of 100 s. With steps of 300 s, 0.3.0 had 900, 600, 300 and 300 s on a similar run. The same run with 2,500 servers was started and stopped for lack of time,
so nothing here was measured above 1,000. Neither were 90 restarts of every camp, a nightly stop, or a daemon's memory.

## Two tests that timing had passed

| Test | Finding | Fix |
|---|---|---|
| Sessions outlast spent allowances, with at most 8 link ends lost | 0.3.0 loses 5 to 15 on eight link seeds. A paced peer cannot answer within the session's timeout | That timeout is an hour for such a peer: 0 to 3 |
| A slow link is idle 5 s after a parallel fast one returns | Its copies ended only when the `Prune` and the parent's `Cancel` had crossed it, which took longer on three of eight seeds | A child stops answering at its `Prune`: at most 4 s |

## What stands in the way

| Cost | Size in `power-loss` with 1,000 servers | Next step |
|---|---|---|
| Queues on links of 300 to 1,200 bps that stay 90% busy | 125 of the 183 s of the slowest 1%. Control is 8% of those links' bits | Not a cost of subscriptions: trace why the trees choose them |
| Requests for deferred ranges above a new parent | 24% of the control bits below 2 kbps, before whole ranges | Known [destinations](../docs/protocol/announcements.md) avoid them. Otherwise one list for each tree, answered by a count of matching messages for each log |
| Each start, on every link | 26% there, and 30% on the thinnest | Scope |
| Each delayed server's level, on every link | 11% there | Send it only toward room peers |
| A hub reviews a log for all its links after a request or a `Graft` on one | Not measured here | Let the forest report which edge has changed |

Open: fuzz seed 93 has listed a connected server as unreachable for 40 minutes. Its subtree had moved below a relay whose allowance was spent, and the `Graft` waited there.

The next step was [scope](scope.md).
