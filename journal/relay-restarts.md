# Full links after a power loss, and what did not speed up a repair

All figures are from the simulator, one run a cell, in seconds. Temporary counters logged each link's bits by class every 10 s, the hops of each slow delivery, each move, and why
each stalled tree did not move. The runs are short and on tuning seeds:

| Name | Scenario |
|---|---|
| *Large* | `peak` seed 1 with 1,000 servers. Sends end at 1,400 s, and a tenth of the servers are off for 60 s from 1,000 s. The drain of 300 s leaves some deliveries out |
| *Small* | The same with 300 servers, of which 45 are off from 800 s, and sends until 1,150 s. Seeds 1 to 3 |
| *Deaths* | 300 servers; the three with the most link capacity die together at 760 s. Sends until 1,000 s. Seeds 1 to 3, which differ by 15% between equivalent settings |

## The question

The slowest deliveries of `power-loss` waited on links of 300 to 1,200 bps that were over 90% busy. Why do the trees choose those?

- **Busy is not full.** An idle link sends short frames and parity. That is where the 55% of frame overhead comes from: on a link with a queue, frames take 8%, text 60 to 65%, message headers 20% and control records 3 to 10%. So fewer frames would not raise capacity.
- **In `mixed-faults` with 300 servers, links are not the tail.** On seed 1, about 250 of the 17,618 bystander deliveries over 90 s had their longest wait on a link, and 13,747 on a net. The simulator's table of the slowest bystanders blamed links because it includes camps behind a stopped relay.
- **With 300 servers, the full links that we traced had no alternative.** After a death and at 11 messages/s, all links into those groups were full.
- **With 1,000 servers they have one.** Around eight of the worst links, the fullest cut that we found was 28 to 36% full. The best link into such a group ran at 75 to 90% before the fault, and others at under 40%, because a move must save 58%. Two larger groups received 1.5 times their distinct messages, since a tree enters them several times.
- **The power loss then doubled that load.** A 600 bps link from a restarted gateway had 9 trees and 400 bps before it, and 14 trees and an estimate of 1,200 bps after it. Its queue of 190 s had not fallen five minutes later.

## Why the load doubled

The gateway's children had kept their trees through its silence. Its new session made them orphans, which dropped their roots at once: 20 to 50 s after the servers had returned, a quarter of all
pairs of a server and a tree had no root. Each then took the first root that it was offered, and that came over the group's fastest link. The gateway itself took whichever neighbour answered first.

The trees that kept their roots did the same by moves. The end of the stall also came over the fastest link first, and about 2,000 trees moved in the 40 s *after* the return.

| Change, each on top of the last | *Small*: p99 of all | *Small*: bystanders | *Large*: p99 of all; bystanders |
|---|---|---|---|
| None | 205, 191, 192 | 46, 121, 140 | 258; 119 |
| An orphan waits for its restarted parent and keeps its root, and that parent waits for its saved parents | 193, 184, 185 | 47, 126, 133 | |
| It reports no stall meanwhile | 190, 172, 180 | 48, 113, 136 | 222; 100 |
| The same at a later commit | 179, 186, 175 | 44, 113, 138 | |
| A path that has recovered without a move attracts no stalled tree for 25 s | 176, 176, 174 | 44, 107, 125 | |
| Instead, no path whose outage has ended does for 15 s (dropped) | 177, 176, 178 | 44, 107, 145 | |

The first three rows also had the dropped change for origins below, except *Large* in the first. The flag for a recovery gains little more than the noise, but removes a sixth of the repairs on every seed.

## What gained nothing

The commit "Try variants of tree repair" has these and the counters, selected by environment variables.

| Variant | Result | Without it |
|---|---|---|
| *Large* with the thresholds of 300 servers, since moves are cheaper now | 322; 174, with 25,000 moves and as many repairs | 258; 119, with 9,000 and 10,000 |
| *Large*, leaving a silent link after 40 s instead of 10 | 213; 90. Not kept: it only suits outages of a minute | 222; 100 |
| *Deaths*: a stalled tree moves without a feasible rank, and without the hold | 79, 97, 58 | 63, 107, 56 |
| *Deaths*: it asks all neighbours for a rank, has no hold, and a stall counts 2.5 times as much | 86, 104, 58 | The same |
| A subtree's own origins count only the upward delay, from a new field of `Summary`, and no queue's stall. Four deaths in turn, seeds 1 to 3 | 59, 80, 47 | 60, 75, 47 |
| The same on `long-fades`, and at 11 messages/s, seed 1 | 131; 90 | 129; 101 |
| `long-fades`: a node's fading links share one estimate, which counts as no delay, or as three times the mean wait | 125; 129 | 129 |

The wrong guess was that a repair is slow because it waits. Thirty seconds after two deaths, a third of the stalled trees did wait for a rank. But many such neighbours are behind the same dead relay and do not know it yet,
so the unanswered request prevents a wrong move. The change for origins is worth more seeds at 11 messages/s.

## A metered backup

A free link was superior to a metered one only if it was no slower, but the usual free link is the slower one. It now wins if the node's traffic would take half of the allowance's mean rate, so an ample allowance still buys
the lower delay. `Summary` counts the metered links of a path, or a camp would spend its neighbour's allowance instead of its own.

That changed the timing of two tests, and showed three older bugs:

| Bug | Fix |
|---|---|
| A transfer whose request was cancelled counted as backlog for ever. On a paced link, the peer stayed catching up | Only requested messages count |
| An origin's search for holders backed off to 17 hours, and nothing tells it that an allowance further on is renewed | The limit is 4 hours |
| Between the loss of a parent and the next election, a server showed neither that parent's backlog nor the cut | The backlog counts until the parent is listed as unreachable |

That count first took a bit of every `Summary`. Together with other changes, that bit put a test of live latency during a catch-up at 30.7 s against its limit of 30 s. A metered path now has a record type of its own, which restores the
earlier timing but not a margin: in that test all 16 trees leave a queue's stall together, and ten of them return. The same run failed a recorded fuzz seed with a real bug. The frame with a report of unreachable servers requested an acknowledgement
but started no timeout, so its loss went unnoticed for 21 minutes. It now starts one. The new timing then showed a livelock in the check of a holder: on a slow link, a report raised the token before each verdict returned. A verdict with a later token of the same run now counts.

## Whole runs

One run a cell, with 300 servers, at e70d4daa, which has the other changes of 0.4.0 up to then. The seed is 501 unless three are given, which are 501 to 503. An outside checker found no violation.

| Figure | 0.3.0 | Now | Target |
|---|---|---|---|
| `power-loss`: p99; worst server; longest catch-up | 83; 259; 370 | 72; 227; 275 | |
| `relay-death`, bystanders: worst window; worst server | 96; 303 | 80; 181 | 50 |
| `long-fades`: p99; worst server | 170; 391 | 143; 309 | 80; 230 |
| `flapping-links`: p99 | 308, 254, 229 | 326, 266, 230 | 210 |
| Its worst server | 1,758, 1,466, 1,183 | 1,739, 1,492, 1,269 | |
| `overload`: p99; worst server | 69; 224 | 68; 183 | |
| `metered`: p99; worst server | 29.6; 65 | 29.3; 60 | |

The worst servers of `flapping-links` and `overload` had risen to 2,111 and 255 at an earlier commit. No change aimed at them, so that was probably chance, as may be the rise on `long-fades` from 265. `overload` was not run on further seeds.
The p99 of `flapping-links` stays 0 to 6% above that of 0.3.0, which we accept for the gain on `long-fades`. The two cases that we traced there were camps whose links were all down, or whose steady link was too thin.

## Next

1. Make a move cheap above the new parent, and only then lower the 58%. In the first 40 s after its return, the traced link spent 250 bps on control records and 115 on headers and ranges, but 86 on text.
2. Let a `Summary` name the hub through which its path enters the thin links. A stalled node could then tell at once which neighbours share its dead relay, and skip the rank for the others.
3. Price a link for its backlog after a minute's outage, and not only for its steady delay. Draining takes the outage times `load / (1 - load)`.
4. A restarted relay could subscribe for its saved children before they graft, as it does after a blackout.
5. Move only as many trees away from a queue as even it out.
6. Detours toward the leaves are not built. With scoped logs, a detour ends at a node that does not know the log, so it has to carry the full ID.
