# What a start costs

All figures are from the simulator with 300 servers.

## The problem

Every start began a new log, which each server had to learn of and kept for ever. A start also held all incoming messages if the federation
had a run-time room, and a new session regrew every tree. On `blackout`, 574a35f has a p99 of 566, 467 and 509 s on seeds 31 to 33, and refuses
about 1,200 sends.

## The order of an origin's logs

| Option | Decision |
|---|---|
| Continue the last log after a clean start | Rejected. No server can tell a restored disk from a current one, and a neighbour's silence proves nothing. A reused sequence number loses a message |
| A generation number and a random part, in place of the lineage records | Rejected without a measurement. A wiped origin that is cut off takes a low generation, so its new messages would be shown in order before older ones, without the `recovered` mark. It also has no place for the end of a log or for a gap. `logs_without_a_known_order_are_marked_whichever_arrives_first` has that case |
| No log for a start that sends nothing | Built. A crash loop then costs the others nothing. With it, `blackout` has 411, 427 and 440 s |
| Headers that also name the 4th, 16th, ... log back | Built. An empty disk needs a logarithmic number of round trips to find all logs, where it needed two for each |
| Archive complete logs | Built; see [below](#memory) |

In a star of four servers on 1,200 bps links, this is the time from a wipe until an origin's next message is shown:

| The origin's messages | Without restarts | With 1,000 restarts | The same with [final headers](#the-records-of-a-start) |
|---|---|---|---|
| 1 | 25 s | 28 s | |
| 200, each in its own start | 47 s | 115 s | 114 s |
| 1,000, each in its own start | 124 s | 288 s | 256 s |
| The same, in a room without the wiped server | 27 s | | 182 s |

**That time still grows with the starts that send.** Of the 132 s that 1,000 add, the link is nearly idle for about 50 s while the first headers are followed. That part is
logarithmic, and overlaps between origins. The rest is about 100 bits a log. 32 of them are its random incarnation, which is part of each message's ID, so no design
can go below 151 s in the third row. Two designs were estimated and not built:

| Design | Estimate | Why not |
|---|---|---|
| The supplier sends a chain of headers unasked | About 200 s | Still linear, for a new record and a guess at how far back the requester's disk is empty |
| One range for all settled logs of an origin | About 160 s, and 27 s in the last row | It needs its own coverage, gaps, expiry, resumption and count of crossings, on links and on nets: a second replication protocol |

## Memory

Each start that sent cost every server up to 500 bytes for ever. A complete log now moves to an archive on disk, which no start loads.

| Option | Decision |
|---|---|
| Free a log's index while the engine runs | Rejected. About 30 collections and each session's name and stream tables hold indexes, and a stale one would put a message into another log |
| Leave a small placeholder | Rejected. With the session tables it still costs about 100 bytes a start |
| Leave archived logs out at a start, and replace the engine after 64 of them for each server | Built. If 300 camps restart daily, a server that never does loses its sessions once in two months, as in a short restart. That also shortens its stream numbers again |

In a chain of three whose last server restarts once a minute, the heaps after 1,000 and 2,700 starts are 485 and 283 kB, 538 and 353 kB, and at the origin 66 and 67 kB.
A log with a gap stays in memory until the gap expires. Joining a room loads its origins' unexpired logs again.

The test for `recovered` used to require a chain of lineage records to every log that had shown a message. It now clears that mark from the logs that it reaches, and
reads the chain from the archive where it has to.

## Resuming the trees

`blackout --duration-s 3000`, p99 on tuning seeds 1 to 4. Each row removes one part.

| Variant | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Saved trees, saved coverage, digests from the start, no moves for 120 s | 199 | 190 | 221 | 222 |
| Without the saved coverage of the subtree's rooms | 210 | 207 | 222 | 224 |
| With digests of the current logs, which rarely match while new logs spread | 234 | 234 | 248 | 281 |
| With voluntary moves at once | 278 | 236 | 286 | 261 |

At full length and with planned roots, a hold of 120 s gives 184, 155, 174 and 182 s, and one of 400 s gives 159, 134, 150 and 144 s.

## Headers and short outages

Once admission stopped refusing the sends after a blackout, the p99 rose to 225 and 196 s on seeds 21 and 22. Of the deliveries over 150 s, three quarters had arrived
in time and were held. At three slow servers, about half of the new logs' first messages waited for the header, for a median of 200 to 280 s: on a full link a header counted as catch-up.
The messages that were in flight at the failure also counted as catch-up, because they were older than their link.

`blackout --duration-s 3000`, p99:

| Variant | Seed 21 | Seed 22 |
|---|---|---|
| Neither change | 276 | |
| The header goes ahead of its log's first live message | 255 | 236 |
| A message that is up to 3 minutes older than its link is live | 263 | 242 |
| Both, which is kept | 234 | 234 |
| Also, names wait while live messages have waited 10 s | 212 | 222 |
| The same with 3 s | 223 | 226 |

At 51d0617 and full length, seeds 101 to 103 have 128, 152 and 110 s, with nothing refused. Seeds 21 and 22 are harder.

The table's last two rows are from a later commit of main, and were not kept: the gain is near the spread, and we had not measured their cost at a cold start.

## The records of a start

What remained was mostly the new log of each origin: a `Name`, an `Open`, a `Want` and a header for every server, and a request for the end
of the old log. Reading the code showed a further record. Since a start without messages writes no header, every header followed a message, so
none was final and each was repeated 10 s later.

`blackout --duration-s 3000`:

| Variant | p99 on seeds 1 to 4 | Mean | Worst server, mean |
|---|---|---|---|
| Before | 157, 129, 178, 138 | 151 | 810 |
| A header that is saved with the first message is final | 114, 99, 123, 102 | 110 | 631 |
| Also, one `Successor` of about 60 bits replaces the `Name` and the header, which have 120 | 102, 92, 110, 89 | 98 | 441 |

Every fourth header also names a checkpoint, and has no `Successor`. Moving the stream itself on to the new log was not built: no stream survives a blackout.

We then removed older parts one at a time. Means over seeds 1 to 10:

| Variant | p99 | Worst server | Decision |
|---|---|---|---|
| All | 104.8 | 505 | |
| Without the saved coverage | 110.3 | 523 | Kept. It is better on all ten |
| Without digests from the start | 127.0 | 650 | Kept |
| The header does not go ahead of the first live message | 105.3 | 509 | Kept for the headers without a `Successor`, which this preset does not have |

On `relay-death`, as means of the bystanders' worst window and p99:

| Variant | Seeds | With it | Without | Decision |
|---|---|---|---|---|
| The wait for a `DigestReply` | 1 to 9 | 118 s | 118 s | Kept. It is meant for 1,000 servers, which we did not run |
| `Flush` | 1 to 10 | 114 s, 51.4 s | 107 s, 52.5 s | Kept. It is meant for voluntary moves near capacity, which we did not run |

## The repeated header

A send before the first `Ready` still gets a header that is not final, and a later lineage record repeats it. That record has no send time, so it was never recent: on a full link it was catch-up, and held all
later messages of its origin for up to 3 minutes. It released over half of the slowest deliveries that we traced on seed 6. It is now live. On `blackout` seeds 1 to 6 without hints, that alone took the p99 from
83 to 81 s, and the worst server from 374 to 277 s. In the remaining tail, 62 to 92% of the deliveries wait for their own message.

## The size of the core

The aim was a core that is 2,000 lines smaller. The 15 commits that delete and restructure removed 818 lines of `thicket-core` on balance, or 824 without tests.

| Commits | Lines |
|---|---|
| Deleted: the detours and the hold after a start (ca6e05d), scoped requests (cac87ab), prefetching (1149683), the cryptographic shims (6db06ae), failure notices (bc4294f), two pauses (0e640b7) | -1,619 |
| Restructured: logs and replication, with the bounded wait and unit tests (83b5261) | -80 |
| Restructured: trees, with unit tests (e6e792d), links (002f1ae), the token bucket (b62f80e), the majority (08fdd2a), the import cycles (d2715ce) | +514 |
| Standard names (f0c8f03), wire version 7 with named timers (30a20c8), late frames (d36f141) | +367 |

Narrow interfaces cost lines where the shared context had cost none, and the lineage records stayed.

A second pass removed 103 more: the custom map of links (d286b13, -107) and a duplicated mechanism for references (85e4376, +4). It found no unused function, and deleted
none of the five mechanisms measured above. The total is 921. The archive added 317 lines with its tests, and `Successor` 106.
