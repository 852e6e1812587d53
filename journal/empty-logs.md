# A lost disk after 90 restarts

All figures are from the simulator, one run each.

## The problem

Each of 37 servers restarts 90 times, every 400 s. Then a room of all has a message every 20 s, and four leaves behind 100 bps need their backlog. A leaf with an empty disk took 4,447 s instead of 376, and showed almost no new message meanwhile.
A leaf that was merely off during those restarts took as long, which [the earlier run](full-links.md#age) had not tried.

The guess was that the headers filled the downlink. A count of each record showed that the **uplink** was the full direction, with 72 bps: `Name` 36, `Extent` 19, `Want` 11 and `Open` 5. The headers took 50 bps of the downlink.
The `Extent` records came from the periodic audit, and had no use: a supplier defers nothing of a closed request.

## The options

| Option | Decision |
|---|---|
| No `Extent` for a closed request | Built. Both directions are then about equally full |
| A `Name` that refers to an entry of a header | Not built. It would only relieve the uplink, and a log's ID alone takes the downlink 0.4 s |
| Each header repeats the last log with messages | Not built. It needs about 45 bits more than a `Successor`, on every link, at each idle start |
| **Every fourth header names the log before the empty ones** | Built. That header has no `Successor` anyway, and the entry replaces its checkpoints |
| That header also lists the rooms of the logs that it spans | Not built. A later join would have to fetch the skipped logs as history, with its depth and its order. A mistake there is a silent omission, and the fuzzer hardly ever reaches a span |
| The supplier states that a chain of logs has nothing for the child | Not built. It has no coverage of archived logs, so this is the [second replication protocol](restarts.md#the-order-of-an-origins-logs) |

Skipping stores nothing: the skipped log is never added. The one difficulty is a server that knows a log in the middle of the run as unsettled, because only the next header closes it. Once an origin has two logs
that no later one orders, the server reads the skipped headers after all, and no message waits for that.

## Results

Seconds until the leaf has its backlog of 139 messages, after a lost disk; after an absence of all 90 restarts.

| The starts of the other servers | Before | Skipping | And no `Extent` |
|---|---|---|---|
| 2 that send nothing | 376; 385 | | 377; 379 |
| 90 that send nothing | 4,447; 5,029 | **539; 502** | 562; 501 |
| 90, of which a fifth send in a room without the leaf | 4,612; 5,024 | 2,059; 2,050 | 2,111; 2,163 |
| 90 that all send in that room | 4,543; 5,095 | Nothing to skip | **3,870; 4,655** |

A short restart and a cut of 20 minutes do not depend on age. After the first, at most two sends take over 50 s. The 59 messages of the second take 199 s after 2 restarts, and 192 to 241 s after 90.

**So age still matters if the starts have messages, at about 1 s of a 100 bps link for each.** That is the usual case for a camp that restarts nightly. If those messages are for the leaf, their own airtime is larger: at 165 bits each, one message outweighs its log.
The cost is wasted only for room peers that write daily, but never in the shared room. The option with rooms is the next step.

## What went wrong

The fuzzer's starts are too short and too busy to leave empty logs, so a test now draws its own: five servers, 30 starts each, with absences, wipes and restores, and scopes on odd seeds.
Of 120 seeds, 6 never settled. No message was affected, but a server counted one as missing for ever. Without skipping, the first 60 seeds had no failure.

| Seeds | Cause | Fix |
|---|---|---|
| 105, 115, 135, 146, 156 | A restored origin declared the header of a skipped log as a gap. That gap is passed only once a later log orders it, and the rule for reading skipped headers required a stored header | A lost header counts too |
| 215 | Another header had closed such a log with length 0, so it seemed to have a successor | The rule is that less of it is ordered than is known |

Three runs of 14 servers on nets, with idle starts and wipes, kept every promise.

One run also panicked in a build with overflow checks. A very probable item can make a frame's arithmetic code shorter, since it replaces the code's end, and the scheduler subtracted the lengths. A release build wrapped around, which changed only the credit of catch-up.
It now saturates. The only known case is the last row above, which takes 150 s of CPU, so it has no test.

On the way, seed 7 of the fuzzer's mode with nets failed in two tests. A station of an idle net lost its parent about every 1,000 s, and the last check sampled that moment. It passes since other changes to the nets, which may only have moved its timing.
