# Short contacts, and camps that are away

All figures are from the simulator with 100 servers, and each is a single run. Seeds below 101 were used for tuning.

## A short contact carries orders first

On `contact-windows` a tenth of the camps are connected for 15 minutes every 2 hours. A camp is owed 500 to 1,200 urgent messages and five times as
many normal ones, through a shared modem of 600 to 2,000 bps. The figure is the worst server's urgent p99, previews included. It is about 6,500 s if every
camp gets its urgent messages in each contact, and 9,000 s or more if one camp misses 1% of them once.

| Step | Seed 21 | 22 | 23 | 24 | 25 |
|---|---|---|---|---|---|
| Catch-up in log order | 26,414 | | | | |
| Each supplier sends its urgent backlog first | 24,196 | 27,443 | 18,966 | | |
| The parts in the next table | 22,884 | 25,626 | 12,951 | | |
| A lost urgent message keeps its priority | 6,571 | 11,889 | 10,420 | 6,578 | |
| A link with an urgent backlog leads on the supplier's modem | 6,591 | 10,490 | 6,595 | 6,518 | 9,059 |
| Catch-up starts at 0.3 of the receiver's modem | 6,556 | 6,657 | 6,621 | 6,606 | 6,589 |

The largest cause was a bug that the first design hid. The suppliers overran the camp's modem, a quarter of the frames were lost, and a lost urgent
message went back into the normal backlog. We had blamed the trees, and had changed them first. Those changes help the other servers, so they stay.

The overrun was the other cause. Three suppliers that start at the full rate build a queue of minutes, so their first correction came after 170 to 200 s. They then
reduced their shares on stale samples, and left the modem half idle for the next 200 s. The last row also has the two changes of [restarts.md](restarts.md#headers-and-short-outages).

| Part | Without it | With it |
|---|---|---|
| `Pause` of normal catch-up on the receiver's other links, seeds 21 to 24 | 11,078, 12,006, 12,328, 12,076 | 6,571, 11,889, 10,420, 6,578 |
| Urgent catch-up takes the guaranteed fifth of a full link | 6,625, 12,121, 16,312, 12,947 | the same |
| A returning camp takes no root. Bystanders' p99 and worst window, seed 21 | 66, 247 | 37, 159 |
| It advertises a delay, which keeps it a leaf | 45, 159 | the same |
| The catch-up of the whole shared modem counts in a parent's cost | 41, 159 | the same |

Before the last three, one returning camp took 214 grafts in its contact, and relayed 1,100 messages through a transmitter that was already full.

| Rejected | Result |
|---|---|
| Catch-up starts at 0.15 of the modem | 11,457 and 6,593 on seeds 22 and 25 |
| A paused link also defers the live messages of logs that have a backlog | 6,534, 10,220, 13,305, 9,588: no gain |
| No voluntary moves while urgent catch-up arrives | 9,611, 12,307, 6,491, 11,610, 12,756. A camp grafts onto the first neighbour that answers, and has to spread from there |
| Subscribe to urgent messages only, then widen | Not built. Every relay on the path would request each log twice |

At 51d0617, seeds 101 to 103 have 6,540, 6,512 and 6,615 s, with nothing refused. The worst server's p99 of all messages is about 26,000 s, since a thin camp's
backlog grows from contact to contact. With all of this switched off, `overload` has a p99 of 93, 66 and 75 s on seeds 21 to 23, against 101, 67 and 75 s, and `uplink` is identical.

## Carrying messages for a camp that is away

On `offset-schedules` a region is connected for 15 minutes an hour, and six of its camps run during 15 other minutes. The figure is the worst server's p99.

| Step | Seed 21 | 22 | 25 | 26 | 31 |
|---|---|---|---|---|---|
| Nothing is fetched for an absent child | 43,935 | | | | |
| The parent keeps the child's rooms and requests | 31,847 | 9,082 | 39,108 | 31,826 | |
| A restarted server takes no tree from a minority's root, and new logs are fetched too | 31,848 | 7,776 | 9,275 | 10,179 | 23,398 |
| The children of a minority's root fetch for it | | | 10,016 | 7,665 | 15,056 |

A camp that was the root of its region's tree kept its own messages, since nothing climbs beyond a root, and took them away when it stopped.
Without that change alone, seeds 25 and 26 have 39,073 and 31,836 s.

The target of 5,400 s is missed: at 51d0617, seeds 101 to 103 have 16,200, 23,004 and 26,941 s. The worst server's urgent p99 is 4,530 to 4,620 s, where the limit is about 4,500 s. Many of the normal messages that are late are those of
*islands*: servers outside the region whose only links lead into it, so that they too are connected for 15 minutes an hour, over 100 to 300 bps. Five of the ten seeds examined
have one as their worst server. On seed 21, four servers share 500 bps, and those links are busy for the whole contact. A maximum flow over the schedule, at 155 bits a message and for one
server at a time, shows that seeds 28, 30 and 33 need 1.2 to 1.8 times the airtime that exists. The other worst servers are scheduled camps, most of them behind thin links or other camps; we did not trace each.

Absent servers' messages are ordinary live messages on their way, because a relay that skipped them would have to hold the later ones of their origin. They yield to
present servers only through the suspension under congestion. That changes this scenario by less than the spread of its seeds: 9,082 and 21,309 s with it on seeds 22 and 23,
and 8,031 and 22,379 s without.

### A root that runs on a schedule, and the order of a backlog

A trace of seed 21 showed messages that had arrived everywhere and were held for over 30,000 s. Their predecessors, for rooms outside the region, had only reached a planned root that ran while the region
was cut off. The other cause was the islands' catch-up, whose equal turns left the busiest origin three contacts behind. Each cell is the worst server's p99 on seeds 21 to 26. The first row has the whole
preset. The others have sends until 11,400 s and no new outage after 15,000 s, so they cannot be compared with it.

| Step | |
|---|---|
| 3002439 | 31,849, 11,420, 22,553, 14,828, 24,648, 7,768 |
| A restarted server lowers its class until it has been in a majority | 8,185, 9,126, 13,381, 11,692, 12,834, 7,165 |
| Three frames of four serve the log that is furthest behind in time | 7,697, 5,303, 13,227, 8,087, 9,452, 7,892 |
| That, with full frames for catch-up (not kept) | 7,660, 5,113, 13,615, 7,411, 9,442, 7,968 |
| The order applies only from 20 minutes behind, with the changes to repair (kept) | 6,550, 5,037, 15,084, 8,046, 7,561, 10,416 |

Ordering short backlogs too seemed to raise the worst server at 11 messages/s, from 384 to 452 s on five seeds. The target is still missed. On seeds 21 and 24, the links into the late islands are busy for the whole contact.

## A regression on contact windows

At c901d35, seeds 301 to 303 have 10,635, 9,151 and 6,533 s, and seeds 201 to 203 have 6,777, 11,141 and 10,138 s, with 385 sends refused on 202. At fb48726 the
latter three had 6,605, 6,611 and 6,554 s, and at 4422eec seed 301 had 6,592 s. At 044a4ab it had 11,866 s, so the cause probably precedes that commit.

About half of the runs miss whichever of these is switched off, so none of them is the cause alone: catch-up in order of time, the narrower condition
for the reduced initial share, the timeout of a steady link, the earlier silence of a busy parent, the new handling of absent servers' needs, and the order of the
requests. Two to five seeds were run for each. A change in any of them can flip a seed, so a bisection needs about six seeds for each commit.

### What the traces showed

We did not bisect. Only 5 of 16 seeds met 6,700 s, and the traces of the late camps showed weaknesses of the design that any change could expose.

| Trace | Finding | Change |
|---|---|---|
| Seed 202, camp 67 | It grafted 15 trees onto the first neighbour that answered. That relay's modem was full and gave it 200 bps, so a 2,000 bps receiver was 20% busy | It returns to its former parents |
| Seed 4, camp 70 | Its new parents lacked its rooms, and fetched 500 messages of one origin through the trees first | The same |
| Seeds 8 and 201 | Up to 11 suppliers offered 2,600 bps to a 1,200 bps modem. Behind that queue, a move took 100 s from its `Graft` to its `Want` | `Pause` counts the suppliers. No moves before the urgent backlog has arrived |
| Seed 202, camp 58 | The last 4 minutes of normal messages went first, as live, and were then held | They are catch-up |
| Seed 301, camp 93 | A supplier at a share of 0.05 sent no urgent catch-up for 470 s, so the camp stopped counting it | Urgent catch-up precedes live messages toward such a camp |
| Seed 8, camp 20 | It stayed below another returning camp. Its own least delay hid that parent's in the cost | Such a parent costs more, and may be left at once |

The refusals on seed 202 were a false surge. Relays forward the last 10 minutes of a camp's backlog as live, and the general price started 188 s into the
contact, just after the exemption for rejoining servers had ended. 0f7b6b0 leaves late messages out of a surge.

| Variant, on seeds 4, 7, 8, 10, 201 to 203 and 301 | Runs within 6,700 s | Bystanders' mean p99 |
|---|---|---|
| Before | 0 of 8 | 53 |
| Counted suppliers, and dialling all links when the first returns | 4 of 7 | 49 |
| That, and recent messages as catch-up | 6 of 7 | 46 |
| That, and a leaf's held live messages as catch-up | 6 of 8 | 43 |
| That, and former parents | 4 of 8 | 35 |
| That, and no moves (49a9ad1) | 8 of 8 | 33 |

The last row met the target on 28 of 30 seeds, and on 11 of 13 after other changes. Urgent catch-up ahead of live messages then met it in 40 of 40 runs
of ten difficult seeds. Total shares of 0.68 to 0.77 gave a mean of 6,434 s and a maximum of 6,474 s there, against 6,481 and 6,668 s with 0.8 to 0.9.

With all changes, 27 of 30 runs (seeds 8, 9, 31 to 52, 201 to 203 and 301 to 303) have 6,356 to 6,474 s, and nothing is refused. Seeds 9, 42 and 48 have 10,137, 6,712 and 8,402 s.
We did not trace them. On the latter two, the late messages come from another returning camp. The bystanders' mean worst window is 121 s, against 153 s on the 16 seeds before.

| Rejected | Result |
|---|---|
| At most twice an equal share of the trees for each link on return | 0 of 7 runs. More suppliers overran the modem more |
| The supplier's modem in the cost of a backlog | 2 of 6 |
| Moving trees with urgent catch-up to the links that have finished | 7 of 8, and 7 of 8 with a higher threshold, against 7 of 8 without any move |
| No reduction of the share while the round trip falls | 5 of 7, as without it |
| Every receiver counts its suppliers | 8 of 8, but the bystanders' p99 was 61 s and their worst window 212 s, against 43 and 133 s |
| A lead of 15 or 30 s for an urgent backlog on the supplier's modem | 11 and 9 of 13, against 11 with 6 s |

One of these runs never delivered 305 messages, through an older fault. A relay compacted its coverage while a filtered range was in flight, and could then not answer
those numbers again. The trace fits a loss of that frame, after which nothing reviewed the log. A lost answer now causes that review (cedfc8d).

## Offset schedules: the messages had arrived, but not their filtered ranges

At the late scheduled camps, nearly every late message had arrived in time and was held. The root's search finds any stored message in the minority, but only the camp's
former parent could state that the other numbers were for other rooms, and requests lead only to the root. The hourly compaction also erased that coverage.

Each cell is the worst server's p99.

| Step | Seed 2 | 4 | 7 | 21 | 22 | 26 | 301 | 302 | 303 |
|---|---|---|---|---|---|---|---|---|---|
| Before | 16,291 | 5,628 | 8,319 | 7,945 | 13,658 | 11,639 | 7,335 | 8,956 | 7,807 |
| The minority's root fetches for all its servers | 5,761 | | | 6,317 | 14,343 | 18,171 | 5,580 | 5,037 | 9,926 |
| Compaction keeps that coverage, a detached child counts as absent, and servers beyond the cut do not | 5,299 | 5,772 | 8,586 | 6,129 | 5,565 | 4,683 | 5,602 | 5,553 | 4,595 |
| A backlog of 30 s spreads the trees, not 200 s (49a9ad1) | 4,697 | 4,694 | 6,067 | 4,710 | 5,314 | | 4,633 | 4,639 | 4,599 |
| Three times its weight, also in a minority | 4,614 | 4,688 | 4,781 | 4,668 | 4,805 | 4,635 | 4,630 | 4,617 | 4,593 |

The last row also has the adaptive coder of item headers, which saves 5% of the bits. On seed 6, messages of scheduled camps were held outside the region until the schedule ended, at 39,175 s.
That stopped when the root also requested the last 128 messages of each log in its tree.

| Rejected, on eight seeds with a mean of 5,961 s | Mean |
|---|---|
| The root's fetching ignores the suspension under congestion. This is the baseline of the table | 5,961, against 5,819 with the suspension |
| Recent messages as catch-up on links without a shared modem too | 6,650 |

With all changes, 18 of 25 seeds meet 5,400 s, against 0 of 16 before. Seeds 41 to 49 were not used for tuning, and 7 of them do. The misses that we examined are islands behind links of 100 or 150 bps.
For each connected set of islands or camps, we served the messages that must cross its boundary by earliest deadline, without any control records.

| Seed | Measured, in the last two rounds | Bound at 141 bits a message in full frames | The same at 70% of the rate |
|---|---|---|---|
| 1 | 7,417 | 4,470 | 6,010 |
| 3 | 15,866 | 4,450 | 7,530 |
| 6 | 7,790 | 4,450 | 4,450 |
| 23 | 16,532 | 4,460 | 4,460 |
| 46 | 16,758 | 4,770 | 11,390 |
| 49 | 8,599 | 4,460 | 9,360 |

So the bound proves none of these impossible, as it does seeds 28 and 30, with 5,510 and 13,300 s. It is weak for groups, since it lets islands exchange messages freely between contacts.
On seed 3, one contact of a 100 bps link carried 373 messages of about 520 that fit: the handshake and the trees took 100 s, and names, extents, queries and short frames the rest.

### Costs elsewhere

Both versions also differ in other changes. The p99 of `peak` went from 34.7 to 34.3 s on four seeds, and the bystanders' worst window of `relay-death` from 104 to 96 s on eight.
On `rejoin` with 100 servers, seeds 1 to 6, that window went from 248, 257, 116, 350, 244 and 258 s to 231, 195, 146, 357, 192 and 774 s. We did not find the cause on
seed 6. The greater weight of a backlog is the likeliest of these changes. These runs precede c455257.
