# What Thicket takes from Plumtree and Thicket, and what the links force it to change

Sources: a written survey of the Plumtree paper (Leitão, Pereira and Rodrigues, 2007), of two implementations of the
Thicket paper (Ferreira, Leitão and Rodrigues, 2010), and of Scuttlebutt's EBT, Gryphon, Babel and BIDIR-PIM. Of the
Thicket paper itself only the abstract could be opened.

## The problem

Five 60-byte messages a second are 2,400 bps, more than the best link. A camp has 1 to 17 unequal links. Both papers
assume the opposite: equal nodes, about 25 neighbours, TCP, and bandwidth to spare.

| From | Taken | Changed, and why |
|---|---|---|
| Plumtree | Payloads go down a tree; other links carry only announcements | Flood-and-prune would send each early message over all 604 links, and concurrent origins prune one cycle in several places. Parents are chosen explicitly. |
| Plumtree | GRAFT and PRUNE | A 4-byte IHAVE for each message is 160 bps, more than a thin link. A SUMMARY describes a route, and is sent only when the route changes. Positions cross once, with the GRAFT. |
| Plumtree | IHAVE, then a request to one announcer | Kept as `Have` and `Fetch`, only for messages whose origin is dead or has lost its disk. |
| Plumtree | Repair by timer | On these links a late message is usually queued, not lost. Links are reliable within a session, so only a failed link causes a repair. |
| Thicket | Several trees, each with a share of the data; advertised load; a GRAFT that can be refused; reconfiguration | "Interior in one tree" counts children. Here load is airtime, on each link and shared modem, and a parent is priced by the delay that it causes. See [tree-balance.md](tree-balance.md). |
| EBT | Ordered logs, one supplier for each, positions instead of ID lists | Rooms filter the logs, so a position is a set of ranges. |
| Gryphon | A relay reports a filtered range as silence | Silence is true only for one filter, so it is stored with its set of rooms. |
| BIDIR-PIM | Traffic always climbs to the root | It makes the root a complete holder of its origins' logs, and no subscription has to travel down. |
| Babel | A shorter route is safe to take | Sequence numbers are replaced by a probe to the root, because a flooded refresh costs bytes on every link. |

## Designs considered and not built

These were rejected by arithmetic, not by measurement.

- **Link state, with trees computed from a global map.** The map of 604 links is about 2.4 kB, or 200 s at 100 bps, and
  11 minutes at 1,000 servers. Every fault would be flooded.
- **A tree for each origin.** 300 routes to keep current on each link instead of 16.
- **Origins that move between trees.** With the fixed rule `origin mod tree_count` the origin implies the tree, and
  there is no hand-over to get wrong. The price is a detour through a root that may be two or three satellite hops away.
- **One sparse sequence space for each origin,** with a generation in the high bits. It keeps a position to one number,
  but a wiped node whose neighbours are also behind picks a generation that is too low. Its new messages then lie in a
  range that others have passed, and republishing them breaks the crossing promise. Separate logs with random
  incarnations, ordered by lineage records, have no such case.
- **Subscriptions as lists of rooms.** A gateway's subtree has up to 1,250 rooms. A server stands for its configured
  rooms in about 9 bits, and the same list says which origins are in the subtree and whether the tree has a loop.
- **Deriving run-time rooms from the server list too.** A relay that has not yet heard of a join would filter the room
  out and report false silence. Run-time rooms are therefore listed by name.

## The rule that the rest follows from

Replication must be safe on any graph, so that tree bugs cost only time. Three local rules give the crossing promise:

1. A node sends only what the peer has requested in this session, and a request lists what the requester holds.
2. The receiver, not the sender, declares a frame lost, and drops the frame if it turns up afterwards.
3. A node never sends a log over a link while its own request for that log on that link may still be answered.
