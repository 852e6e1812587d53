# When a message counts as lost

All figures are from the simulator unless stated.

## The bounded wait

The design below tried to prove that no copy exists, and held an origin's later messages meanwhile: after one wipe, an urgent message took 1,193 s to
reach the next camp. Promise 4 now bounds the wait instead. The proof, the detours of [repair.md](repair.md) and the hold after a start are deleted.

An origin declares a gap after 270 connected seconds without a `Have` or a `Located` for the message. `Located` remains from the three outcomes, so
that a copy on a slow path keeps its place in the order. A holder that stays unreachable for longer now causes a gap, and its copy is shown as `recovered`.

The rest of this entry describes 574a35f.

## The problem

A wiped origin declared a gap after 1,200 s without progress. Four audits each found a reachable message that took longer: withheld at
a relay, sent in fragments over slow hops, queued behind other history, and queued for over 6 hours. Each time I added a reason to keep
waiting ([repair.md](repair.md#two-causes-that-remained)). The default was the error: silence meant "lost". The fuzzer could not see it either,
because the order check accepts any `recovered` message after a disk loss.

The simulator now reads the other disks when an origin declares a gap, and reports `false_gap`. Its first version failed `--rooms` seed 3237
wrongly, for a copy that had arrived seconds before, so it now ignores recent copies. It does not check retirement, or paths with fades.

## The options

| Option | Decision |
|---|---|
| One more reason to wait | Rejected: it would have been the fifth |
| One query of the whole tree when the timeout ends | Not built: a subtree that moves during the query is missed, and a long queue repeats that risk |
| Each node reports the set that is absent beyond it | Not built: the set is as fragmented as the rooms, and truncating it can omit the lost message for ever |
| Each node reports one outcome, and repeats it at each change | Built. It replaces `Pending` and the three inputs of the old timer, and serves retirement too |

## What was wrong with the first version

| Found by | Defect | Fix |
|---|---|---|
| An audit | A link with a budget of 600 bytes an hour was still in its handshake after 1,200 s, and so counted as a denial: 12 false gaps in 18 runs | A node awaits such links, and neighbours outside its tree: 0 in 18 |
| An audit | Any interruption restarted the wait. A slow leaf that restarted every 1,100 s held a successor for 88,807 s, against 1,260 s before | A pause alone changed nothing, since the leaf never answered. With a peer ignored for 300 s after it reconnects: 2,507 s |
| An audit | On `chaos` with 40 servers, 16 had closed a retired server's gap after 10.7 hours, the median of them after 19,375 s | With the pause, and without the old reset during a catch-up: 33, and 5,487 s. Each restart still resets a server's hour. With 150 servers, all close it within 9,716 s |
| Fuzz seed 133127 | Each tree change added an empty search without a result, which interrupted the wait. A hub with over 40 fading links never declared its gap | The decision follows the step that removes such searches |
| A second audit | With only a pause, three outages of a holder added up to a gap in the middle of its transfer | The result has three values instead of two: a located copy restarts the wait, and an overdue answer pauses it |
| That audit | A cut of the origin every 1,200 s restarted the wait for 49,253 s | None. A pause (932de6e) gave 1,495 s, but false gaps in 5 of 8 runs with long cuts of a budgeted link |
| That audit | After a relay's restart, a dead neighbour on 10 kB a day delayed a gap from 1,286 to 14,056 s | None. Half the wait (932de6e) gave 7,487 s, but false gaps in 4 of 30 runs with a live neighbour and 20% loss, against 1 |
| The audit on real processes | A detour of 900 s preceded the 1,200 s | The origin leaves out what a neighbour has announced. 2da3b60 tried that with the withheld messages alone, and was wrong. Behind a relay the waits still add |

Counting the 1,200 s during a transfer would remove that sum. I rejected it: a relay that is down for five minutes in a long transfer would then cause
a gap, and a fault may cost time but not order.

A real gap now takes 1,341 s on `chaos` with 40 servers, 2,946 s with 150, and 1,505 s on `radio` with 150 (one seed, 0.05 messages/s).

## The order of gaps

`--rooms` seed 8263 showed a message that its origin had never lost after a later one. One gap preceded it, and another was the
lineage record of a later, lost log. Gaps were passed in the log with the most successors first, and a crash loop had given the lost log many.

| Option | Decision |
|---|---|
| Pass gaps after sequence 0 first | Rejected: both can be at sequence 0 |
| Take a lineage record's first entry as the previous log on the disk | Rejected: after a wipe there is none, and an arbitrary log would override the count of successors |
| The same, with one bit that says so | Built. Gaps that precede the chain of those logs go first |

## A history fetch that never ended

An audit on real processes found a server that had rejoined a private room, and lacked one message without showing a gap. Its database had the message,
and a backfill that had stopped at a gap. The record that declares a gap is in another log, and only that log's backfill was advanced.

The fuzzer missed it twice over: every message of an origin that had lost a disk was optional, and `missing_count` omitted backfills. With the count
corrected and checked in `--rooms`, 77 of 4,000 seeds fail without the fix. A room message is now optional only if no disk has it. A backfill also shows the gaps
that it passes, without the parts already shown, and retirement closes them.
