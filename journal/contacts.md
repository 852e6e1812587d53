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

## An open regression on contact windows

At c901d35, seeds 301 to 303 have 10,635, 9,151 and 6,533 s, and seeds 201 to 203 have 6,777, 11,141 and 10,138 s, with 385 sends refused on 202. At fb48726 the
latter three had 6,605, 6,611 and 6,554 s, and at 4422eec seed 301 had 6,592 s. At 044a4ab it had 11,866 s, so the cause probably precedes that commit.

About half of the runs miss whichever of these is switched off, so none of them is the cause alone: catch-up in order of time, the narrower condition
for the reduced initial share, the timeout of a steady link, the earlier silence of a busy parent, the new handling of absent servers' needs, and the order of the
requests. Two to five seeds were run for each. A change in any of them can flip a seed, so a bisection needs about six seeds for each commit.
