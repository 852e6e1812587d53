# Lazy announcements, pulls and detours

All figures are from the simulator, with 300 servers. *Short* runs send for 900 s on seed 1, one run a cell. Two runs that differ in nothing that matters differ by about 4%
there, and by 10% on `flapping-links`. The specification is [docs/protocol/announcements.md](../docs/protocol/announcements.md).

## The problem

On `long-fades` p99 was 149 s, and the 48,000 changes of parent in an hour gained little: with no move for any fade it was 197 s against 159 s in a short run. A separate model
of the links suggested 93 s for announcements and detours on these trees, and 78 s with routes that a planner computes for each origin and room.

## The design, and why

- **Pulled, never pushed.** A push would save a round trip, but only one end of a link may push a log, or both could send the same message. With pulls the proof is local: the puller lacks the message, and does not send it until the answer.
- **Short IDs with a check.** A session name costs about 50 bits at its first use, which for a spare link is during the fade, and a table entry for each log. A short ID costs 17 bits and nothing else.
  The check is in the `Pull`, where one covers a batch.
- **Destinations instead of a second subscription.** A neighbour cannot vouch for rooms that it does not carry, and subscribing it to them would load the links that are already the bottleneck.
  Limiting coverage to the origin's rooms would not do: a server can be named as a recipient of any message.
- **Destinations are always sent.** Sending them on request needed one more record, left the first fade without them, and false alarms turned them on almost everywhere anyway.
- **Detours only toward the root.** Without a map, a sender knows no way to a server behind a silent link. Every neighbour's parent leads to the root.
- Tunnelling the silent link's frames through neighbours was rejected on paper. It would need no destinations, but the tunnel's links would carry messages that they carry anyway, which the promise on crossings forbids.

## Each change's own gain

| Short `long-fades` | p95, s | p99, s | Worst server, s |
|---|---|---|---|
| 0.3.0 | 92 | 159 | 394 |
| No move for a fade, and nothing else | 113 | 197 | 444 |
| Announcements, pulls and detours, without destinations | 84 | 158 | 340 |
| With destinations | 72 | 116 | 249 |
| That, but moves on links that have not yet faded | 76 | 125 | 264 |
| That without detours | 83 | 130 | 246 |
| With announcements, but moves after 40 s of silence, or 80 s on links that have faded | 80 | 135 | 331 |

With 100 servers, announcements together with all of the earlier moves doubled p99, from 220 to 437 s: both fetch the same backlog over the same thin links.
Covering described numbers at a `Graft` came with other changes. In that step the filtered ranges fell from 49,000 to 38,000.
On `peak`, destinations raise a message's header from 27 to 33 bits, and p99 went from 35.3 to 35.8 s.

## Whole runs

On the hour of `long-fades` seed 1, p99 fell from 149 to 117 s, p95 from 87 to 69 s, and the changes of parent from 48,000 to 8,000. The table has seed 501, one run a cell, and
its second column also has the lists of names and requests, which make a move cheaper. No run refused a send or broke a promise, and neither did `chaos` with its frames checked.

| Figure, in s | 0.3.0 | With announcements | Target |
|---|---|---|---|
| `long-fades`: p99; worst server | 170; 391 | 138; 267 | 80; 230 |
| The same, seed 502 | 147; 327 | 121; 273 | |
| `flapping-links`: p99; worst server | 308; 1,758 | 331; 2,111 | 210 |
| The same, seed 502 | 254; 1,466 | 265; 1,439 | |
| `relay-death`, bystanders: worst window; worst server | 96; 303 | 81; 180 | 50 |
| `peak`: p99; worst server | 35.9; 54 | 36.6; 58 | 30 |
| `headquarters`: p99; worst server | 41.3; 187 | 42.1; 208 | |
| `slow-links`: p99; worst server | 39.2; 102 | 38.7; 89 | |

Every target is missed. `flapping-links` is no better, and its worst server is 20% worse on one seed of two. A stricter rule for short fades, of 70 s and only on links that have faded, did not change that: it gave 334 s there, and 142 s on `long-fades`.
A looser one, with destinations on the thinnest links too, gave 124 against 122 s in a short run. No cluster of real processes has run `long-fades`, and `mixed-faults` and capacity were not measured.

## What gained nothing

The commit "Try lazy announcements with every variant" has these, selected by environment variables.

| Variant | Short `long-fades`: p95, p99 | Without it |
|---|---|---|
| A standing watch on links of 500 bps or more, for trees whose parent fades; of 250 bps or more | 74, 120; 73, 117 | 74, 118 |
| The announcer relays the watch to its parent, announces what it lacks, and pulls that on demand | 77, 120 | 76, 123 |
| A child also watches for its stalled parent's rooms, and a sender with a queue of 20 s makes its child watch | 75, 121 | 74, 120 |
| Only the latter, with 30% of a frame for announcements | 74, 122 | 76, 125 |
| Earlier watches and pulls, and a wider window | 73, 124 | 76, 125 |
| No watch on links below 200 bps | 75, 124 | 78, 126 |
| Few voluntary moves, and fewer summaries | 77, 123 | 74, 120 |
| Announcements on shared radios (`radio`, seed 1, one hour) | p99 1,197 | 836 in 0.3.0 |

A wrong guess was that coverage of more cases would pay. Each variant solved its case and doubled the announcements, on links that had no room for them.
Answering pulls ahead of the link's own messages made `flapping-links` worse, with a p95 of 116 s against 106 s.
Calling a peer overdue after 8 s on links that never fade gave 13,000 false alarms and 26,000 watches in 25 minutes of `relay-death`.

The run on radios also showed a second crossing: a pull waited for minutes in the queue, the message went by the tree meanwhile, and the hourly `Barrier` made the link forget that.
An unanswered pull now keeps that record, as any other request does.

## What stands in the way

For each delivery over 90 s in a short run, we looked for a working link to a neighbour that had the message within 40 s:

| Share | The best such neighbour |
|---|---|
| 26% | Is behind a link of 100 or 150 bps. A pull there takes 18 to 24 s, and a camp needs 250 bps or more |
| 19% | None had it, or the origin had no other way out |
| 13% | The message was late before it reached that part of the tree |
| 13% | Is the parent, over a thin link with a queue |
| 8% | Is behind a link of 300 bps, which was full |
| 2% | Is behind a faster link |

The rest waited for a filtered range or an earlier message. So pulls have solved the cases with spare capacity, and what remains needs airtime where there is none. The model's further gain came from trees that
keep thin links free and place copies next to fading links beforehand.

`flapping-links` is limited by the same thin links for minutes at a time. After a relay's death few pulls happen, about 3,000 in a run, since the neighbours' paths led through the same relay.

## Next

1. Measure the short-fade rule again once a move is cheap above the new parent too. Earlier failovers [gained nothing](relay-restarts.md#what-gained-nothing).
2. Let the parent cost reward a spare link with capacity. The worst clusters hang off one link of 300 or 600 bps that is over 90% busy.
3. A link that has never faded still causes moves at its first fade, which cost 9 s of p99 in a short run. Keep the outage statistics across restarts.
4. With scoped logs, a detour must carry the log's full ID, since its nodes may not know the log.
5. A quarter of the pulled messages arrive after their copy on the tree. A pull cannot be withdrawn.
6. Find why `flapping-links` does not gain. Pulls and moves may fetch one backlog twice there.
7. Capacity was not attempted. Destinations allow a large room's messages to choose their tree.
