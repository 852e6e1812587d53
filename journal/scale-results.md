# What a camp pays among thousands

Figures are in seconds and from the simulator, one run each on seed 501, unless they say otherwise. A *leaf* is a camp behind one 100 bps link, in one room of 35 servers with a message every 20 s.
Its runs have 1 message/s for each 1,000 servers, as had those that gave the figures of 0.3.0. **An ordinary camp has 200 to 400 room peers instead of 34,** and its rejoin was not measured.

## Every figure, and what was tried

| Figure | 0.3.0 | Now | Target | Real attempts | What stands in the way, and the measurement |
|---|---|---|---|---|---|
| `peak` with 3,000: p99; worst server | 63; 1,038 | **51; 268** at c77bce23 | 45; 240 | [Scopes](scope.md); [movable trees; fewer destinations and levels; five other variants](full-links.md) | All large links into three groups of camps are full, the costliest 99% busy. In a longer run, the p99 of each 5 minutes is 65, 57, 43, 41 and 40, as the trees learn the rooms' rates |
| `power-loss` with 3,000: bystanders; all pairs | 232; 355 | **91; 138** at c77bce23, with sends until 3,300 s | 60; 120 | [The cheap costs, lists, whole ranges, idle names](subscriptions.md); scopes; [the backlog as catch-up](#a-power-loss) | The slowest 1% wait 154 of 207 s in queues, on links that are 92 to 99% busy. Among 600, no kind of record is over 4% of such links' content |
| A leaf among 3,000 after a cut of 20 minutes: normal latency, beyond its backlog's airtime | 2,100 | About 60 | 120 | Lists; scopes | Met. [Its backlog is complete](#a-leaf) about 155 s beyond that airtime |
| Its cold start among 3,000; 5,000 | 2,460 | 121; 138 for its logs' names when all start. A later start takes 228; 121, with the backlog | 400 | Scopes | Met |
| Its control records while 44% of the camps stop and start, bps | The whole link | 7.8, and 9.2 in the worst 10 minutes | 10 | `Unreachable` as changes; no queries for absent origins; scopes; [a denser and rarer list](#a-nightly-stop) | Met. It still grows with the federation, and reaches 10 at about 4,000 servers by proportion |
| Blackout of 1,000: p99 of the next 5 minutes of sends | 287 | 103. **At 17 messages/s: 244** | 150 | [Resumed trees, `Successor`](restarts.md); lists | Met at the load of the first figure. At full load the slowest 1% wait 191 of 245 s in queues, on links that are about 90% busy. That run had the fault at 1,300 s and sends until 1,650 s |
| The median daemon among 3,000, MB, real | 62 | 27 when idle | 32 | [A shared roster; returning freed memory](full-links.md#memory) | Met when idle. [performance.md](../docs/performance.md) has the current figures |
| `provision` for 5,000, real | 719 | 18 | 30 | One roster, and a linear check of names | Met |
| A restart and a cut after 90 restarts of every camp | | As after 2 | No change | The archive | Met |
| A lost disk after those: idle starts; starts that send in other rooms | | 562; **3,870** | 377 | [Checkpoints, final headers](restarts.md); scopes, for strangers; [skipping empty logs; no `Extent`](empty-logs.md) | Each log with messages needs its header, about 1 s. **Skipping by rooms was never built** |
| 4,000 open rooms: peak MB, real | 210, and no message | 92, and the message arrives | 200 | Merged grafts | Met |
| `stripe-ranges`; `link-names`, seeds 501 to 503 | 115 to 205; 284 to 791 | 33, 29, 26; 45, 49, 37 | 88; 120 | Stripes only after a queue; deferred ranges | Met. Neither case has stripes any more |

The leaf's cut, its later start among 3,000, the first blackout, the open rooms and the two small cases ran at 4da27b69. The other new runs had counters, and some or all of the changes from 3d5483a0 to be638268 on top of 4da27b69 or 4aee7964.

| Item | State | Real attempts |
|---|---|---|
| The cheap costs; subscriptions in a few records; scoped logs with the fuzzer's invariant | Built | [subscriptions.md](subscriptions.md), [scope.md](scope.md) |
| Why trees choose full links | Traced: all their alternatives are full too | [full-links.md](full-links.md) |
| Searches, absences and nets in scope | They [do not grow](#what-grows) with the federation | None was needed |
| Status in scope | **Not scoped, only made cheaper.** A server's time "up to date for all" relies on the whole list of unreachable servers | Two on its cost: changes, and the denser and rarer list. **None on scoping it** |
| A disk loss starts a log for all | 150 bits a loss on every link | **None** |
| Restarted camps report catching up while their room peers start | Unchanged since [scope.md](scope.md#what-stands-in-the-way). Ignoring new logs could give a false "up to date" | **None** |

## A leaf

| The leaf | Servers | Its backlog | Complete after | Sends take under 50 s from |
|---|---|---|---|---|
| Was cut off for 20 minutes | 3,000 | 59 messages | 253 | 160 |
| | 1,000, without scopes | 59 | 351 | 320 |
| Restarted | 3,000 | 0 | | 60 |
| Lost its disk | 3,000 | 64 | 238 | 140 |
| Started for the first time | 3,000 | 64 | 228 | 160 |
| | 5,000 | 14 | 121 | 60 |

The backlog of the cut takes about 97 s, at an estimated 165 bits a message. When all servers start together, the leaves have the names of their room peers' logs after 98 to 121 s among 3,000, and after 112 to 138 s among 5,000. No run violated a promise.
The run with 5,000 took 1,873 s of CPU and 14.7 GB.

**A leaf among 1,000 rejoins more slowly than one among 3,000,** because scopes start at 1,500 servers. It would miss the target there.

## A nightly stop

Of 3,000 servers, 1,320 stop within 30 minutes, and start again within the next 30. These are the control records toward a leaf, in bps, without frame overhead. Its own direction has 0.2.

| | All | `Unreachable` | `Watch` | `Summary` and levels |
|---|---|---|---|---|
| Before, three leaves during the stops | 12.1 to 13.1 | 9.6 to 11.3 | 0.5 to 1.2 | 0.2 to 1.1 |
| After, four leaves in windows of 10 minutes | 5.9 to 9.2, mean 7.8 | 3.5 to 6.7 | 0.5 to 1.7 | 0.1 to 2.1 |

The estimate for the list had been 7 bps. Its code assumed 300 servers, so a long list now states its own order, and a leaf gets one at most every 2 minutes instead of every 30 s. The two changes were not run separately.
By calculation the code saves about 0.9 of 9.7 bits a change, and the longer list 2 more and three of four record headers.

Sending only strangers' changes late was rejected by calculation: with 300 room peers it would leave 6.8 bps, since their changes then fill short lists of their own.

## What grows

A synthetic federation has a tree of fast hubs, rooms of four, and scopes at every size. It has two leaves, and a net of 300 bps with five stations, all in one room with a message every 20 s.
The table has the control bits toward a leaf in each phase, and all bits that the net's stations sent.

| Phase | 300 servers | 1,000 | 3,000 |
|---|---|---|---|
| The cold start, 600 s | 2,849 | 3,840 | 4,229 |
| No event, 600 s | 94 | 897 | 917 |
| The other leaf asks for a survey, 600 s | 229 | 293 | 180 |
| This leaf asks for it | 801 | 1,996 | **5,174** |
| 1% of the camps lose their disks and search, 800 s | 465 | 1,533 | **4,906** |
| 10% stop, and are absent, 800 s | 727 | 1,673 | **3,166** |
| The net, kbit: no event; survey; lost disks; stops | 129; 133; 178; 178 | 104; 107; 144; 156 | 101; 106; 146; 147 |

A net's total is mostly its turns, so it would hide a growth of a few bps. Under `mixed-faults`, nets spend 723 wire bits for each message among 300 servers and 743 among 2,500.
The leaves of the nightly run received no `Query` and no `Absent`. The bits of a lost disk match a new log with its notice, but were not counted by record.

## A power loss

`power-loss` with 600 servers, scopes, seed 1, and the fault at 1,300 s. This is the content of the 532 link directions below 2 kbps that were over half full after it, in kbps:

| From | Messages and ranges | `Summary`, `Root` | Names, `Successor` | `Skipped` | Levels | Other records |
|---|---|---|---|---|---|---|
| 1,150 s | 80 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 |
| 1,300 s | 84 | 6.0 | 5.1 | 2.2 | 0.6 | 3.5 |
| 1,450 s | 121 | 1.0 | 3.2 | 1.0 | 2.7 | 2.3 |
| 1,600 s | 97 | 0.4 | 0.7 | 0.2 | 2.0 | 1.0 |

Those links must carry about three equal extras: the minute's backlog, the traffic of trees that have moved onto them, and records. Removing any one kind of record would gain a few percent.

| Variant | All pairs | Bystanders | Worst server |
|---|---|---|---|
| Main | 124.7 | 69.2 | 430 |
| What a restarted server has missed is catch-up, and so yields to live messages (`SHORT_OUTAGE_MINUTES` = 0) | 153.5 | 66.5 | 559 |

It was not kept. The bystanders' worst window is 112 s in both.
