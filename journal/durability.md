# Acknowledged durability

[The specification](../docs/protocol/durability.md) has the rules. All figures here are from the simulator, unless they say otherwise.

## The problem

An origin knew one neighbour for each message, and estimated the rest from which recipients were reachable, with two timers, lists of constant members and announcements of urgent-only camps.
It tested a holder by offering it a sample of its messages. Twenty-one [bugs](bugs/second-copies/README.md) each added a rule, and five stayed open. On real processes, a camp whose only neighbour
was destroyed reported no unsent message, and closing it lost one.

`--rooms` seed 700000275 shows why a sample cannot work. The holder was wiped, and got all messages again, an old log last. It was then restored to a backup from before the wipe. The probes named the messages
that it had confirmed last, which that backup had. A newer log, which it had confirmed first, was not probed, and its message for one recipient stayed on one disk.

The invariant now: if `unsent_count` is 0, closing the camp loses nothing, even if any one other camp is destroyed too.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A cumulative end that the grandparent or the root pushes down | It names no holder, so nothing can be renewed. With a name, the death of that holder leaves all history with one copy, and it would have to be sent again: [a week of a slow net](bugs/second-copies/unannounced-urgent-only-members.md) |
| Acknowledgements of all recipients, merged along the tree | Each link carries them for every log, which grows with the federation |
| Requests as ordinary messages | They need no routing, but double the messages of a quiet camp, and need durability themselves |
| A digest of each room instead of exact ranges | Retention, late joins and urgent-only camps make most digests differ. Exact ranges take a few bits a message, and a contiguous history almost none |
| One query with exact ranges, which each server on its way answers from its disk | Chosen. The same record finds the first two holders, proves old messages at their recipients, and makes copies |

A holder's disk loss is detected by a token, since asking again for everything after each restart costs about 60 bits for each log of 90 days, every morning. The check is exact and has a fixed size.

A cut-off origin counts all messages that need a holder beyond the cut, after 5 minutes. That had been [rejected before](bugs/second-copies/cut-off-camp-cannot-check-copies.md) as alarming, but the invariant is false without it:
the cut may be the end of one holder. The alarm is avoided by a second count, of the messages that have not left, which the warnings use.

## What failed

- **The rate of queries.** At 0.5% of the first hop, a relay with ten busy children spent 5% of its uplink on passing them on. It is now 0.1%.
- **Copies on a net as requests.** A request for a number that the live range had yet to answer was answered by a filtered range. Copies now have a queue of their own.
- **Urgent-only camps were no recipients.** The fuzzer's stricter oracle found that in its first 160 seeds (`--nets` 29).
- **The backlog of a cut-off parent on a net.** It used to send all its unforwarded messages again after a restart. Without that, some stayed unforwarded (`--nets` 8009217). Repeating the lineage records alone did not fix the seed. The backlog now also takes the acknowledgements from the ledger.
- **One pace for all queries that follow messages.** Behind a budget, replacing a gone holder then took two hours instead of one.

## Cost

One run each on seed 501, against 0.3.0, with queries at 0.5% of the first hop.

| Preset | Wire bytes | p50, s | p99, s | Worst server's p99, s |
|---|---|---|---|---|
| `peak` | +0.6% | 13.7 to 13.8 | 35.9 to 36.1 | 54 to 60 |
| `nets` | +1.1% | 36.6 to 38.1 | 134.5 to 138.9 | 287 to 329 |
| `metered` | +0.2% | 11.7 to 11.8 | 29.6 to 29.5 | 65 to 64 |

The count takes longer to reach 0 than when one neighbour sufficed. A lone message of a root for absent recipients is allowed 180 s in the tests, against 60 s, and a burst from a root's child about 400 s, against 86 s.
The queries were slowed to 0.1% after the table's runs, which were not repeated.

## Checks

The fuzzer compares `unsent_count` with the disks every 30 s until the first disk loss: it is at least the number of messages that a member lacks and fewer than two other disks have. At the end of each run it checks the invariant
at every running server, cut off or not, and that the count has reached 0 wherever nothing prevents copies.

## What stands in the way

- A delivered message needs no present holder, so it is lost to a replaced recipient if its origin closes meanwhile, as real processes have shown. `find_safe` should require one holder that is not gone, as for a message without recipients.
- An origin learns of a distant holder's restart from its new log. When logs are scoped, the holders must stay in the origin's scope.
- A holder whose retention period is shorter than the origin's deletes its copies unnoticed. Damage that a running holder finds is noticed only at its next acknowledgement or restart.
- A station's query and report take about 300 bits of its net. One report from a parent for all its children would take less.
- A stalled stream on a net keeps the records of requests that have timed out: one relay sent 414 in an hour after a restart. A new request should replace its origin's queued one.
- A message whose holder is gone is never copied once 40% of an allowance is spent. It stays counted.
- Freshness is still reported by warnings (`Lag`, `Backlog`, `Delays`), so silence reads as up to date: for 30 to 37 minutes on real processes, after an idle metered link had failed. A message on its way up a net is reported only after 3 minutes at that station. Positive reports should replace all three.
