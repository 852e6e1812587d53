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
- **A verdict that had to be later than every report.** Commit 91267843 accepted one with a higher count than the last report. Where a check took longer than a query, each verdict was overtaken and the check repeated for ever (`--nets` 357). The run alone now decides.
- **One pace for all queries that follow messages.** Behind a budget, replacing a gone holder then took two hours instead of one.

## Cost

One run each on seed 501, against 0.3.0, with queries at 0.5% of the first hop.

| Preset | Wire bytes | p50, s | p99, s | Worst server's p99, s |
|---|---|---|---|---|
| `peak` | +0.6% | 13.7 to 13.8 | 35.9 to 36.1 | 54 to 60 |
| `nets` | +1.1% | 36.6 to 38.1 | 134.5 to 138.9 | 287 to 329 |
| `metered` | +0.2% | 11.7 to 11.8 | 29.6 to 29.5 | 65 to 64 |

The queries were slowed to 0.1% after the table's runs, which were not repeated.

### On the main job

In one run of `mixed-faults` the records and copies took 1.4 Mbit, of which 0.14 Mbit were on nets. Copies were 0.3% of that, and a parent's reports on nets under 1 bps a net,
so one report for all children was not built. The suspect is the turn that a station takes for its query. The bystanders' p99, in seconds, with one run for each entry:

| Version | Seed 501 | Seed 502 |
|---|---|---|
| No record sent at all | 91 | 97 |
| Early queries at an idle server; on a net a record replaces the queued one of its slot | 99 | 105 |
| Queries also wait while their origin keeps sending; with notices of disk losses and reports of silence | 99 | 118 |
| The final pacing, together with the nets' plans a cycle ahead and all other changes up to 158ba764 | 80 | 86 |

The first version had 106 on seed 501. So durability seems to cost about 8%, but the runs vary by as much, and **deferring the queries shows no gain.** The last row's gain is probably that of the nets.

### The time until the count is 0

| Case | One neighbour sufficed | First version | Now |
|---|---|---|---|
| A burst from a root's child, with a dead recipient: the test's limit | 86 s | 400 s | 86 s |
| A root's lone message whose second copy crosses 100 bps: the test's limit | 60 s | 180 s | 90 s, and 60 s until it is forwarded |
| The audit with nets, on real processes | 37 s | 95 s | 99 s |

Early queries were at first sent only on links. Allowing them on idle nets gave 73 s in one audit. A loaded net is never idle, so they cannot cost it a turn, and they are now sent there too.

- **A fixed reserve of four early queries** was spent during a slow burst, and its end then waited. Each early query now triples the idle time that the next one needs.
- **An idle time of 5 s at every rate** sent too many on a link of 100 bps. It is now the time of 6,000 bits.

## A gone recipient

At first a message stayed safe once all its recipients had it. If the only one was destroyed, the origin closed at a count of 0, and the replacement lacked the message. A recipient now counts only while it is present,
and two present recipients are simply two holders. Marking the messages of a gone recipient too made the ledger grow with each outage.

That still left the other order: the origin closes, and the only recipient loses its disk afterwards. It needs a recipient that is the origin's neighbour, and one of them the root. Every message with a recipient now needs two holders,
which removed the ledger's sets of delivered messages. Commit 6e5a3757 had kept those for federations of two, where a third camp that was added later would not have caused a copy. The price is one more copy of a root's messages to or from a single neighbour,
which can spend an allowance up to its 40%.

## Copies and live text

A query's batch of 200 copies was offered at once, and then had catch-up's fifth of a busy link. The copies are now released 10 s of airtime at a time, and one a minute while live messages wait.

| Delay of the last live message, at 300 bps | No copies | Before | Now |
|---|---|---|---|
| 7,500 bytes in long texts, beside 600 copies | 254 s | 315 s | Under 289 s, the test's limit |
| The same in short texts | 238 s | | 265 s |
| An invitee's history and one more text, on real processes, one run each on a loaded machine | 62 s with 0.3.0, 65 s after the copies | 95 s | 81 s |

The rest is the two bursts that can be on their way. A first version looked only at the queues, and left the real case at 106 s, since enclosures are long messages and wait as transfers.
At the full line rate the releases outran the link, so they take 85% of it. The pacing also ends the copies that a bundle has brought, which was a known issue.

The fuzzer found two needless alarms. The check of a holder every 6 hours counted as an absence, so on a metered link the count rose whenever it waited for a probe (seed 73).
A station that kept asking to join a holder checked it each time (`--nets` 2000391).

Two oracles were wrong. A copy of a long message can overtake the tree, and was held to the bound of a live hop (`--healthy` 3098, 2000230, 2000510). It now has the bound of the tree's path, like a pull.
An invitation can release the inviter's held texts, and the check took the window from after that (`--rooms` 2000110).

## Gaps

A message is of no use to a recipient that holds it behind a number which nobody answers. Only the origin can declare such a gap, and its declaration follows the messages, so no acknowledgement of theirs covers it. The declaration now counts as a message,
and the count is at least 1 while one may be due. Counting every lineage record was rejected: each idle start would then show an unsent message.

## Checks

The fuzzer compares `unsent_count` with the disks every 30 s until the first disk loss: it is at least the number of messages that a member lacks and fewer than two other disks have. At the end of each run it checks the invariant
at every running server, cut off or not, and that the count has reached 0 wherever nothing prevents copies.

## What stands in the way

- An origin learns of a distant holder's restart from its new log. A holder outside its scope is checked only every 6 hours, so a rollback that the holder does not notice itself is uncounted for that long.
  The test of that check has not been seen to fail without it.
- One query makes copies at a time, and times out after 20 minutes. On real processes a message was still counted 30 minutes after its recipient's end, perhaps because its query was passed on to that recipient.
- A holder whose retention period is shorter than the origin's deletes its copies unnoticed. Damage that a running holder finds is noticed only at its next acknowledgement or restart.
- A message whose holder is gone is never copied once 40% of an allowance is spent. It stays counted.
