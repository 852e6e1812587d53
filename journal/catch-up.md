# Catch-up

The limit is the backlog divided by the capacity that live traffic leaves in the tightest cut. All figures are single
runs in the simulator.

## One server on two 2 kbps links

The test `catches_up_over_both_links_beside_live_traffic`: 12,000 messages owed, limit 628 s.

| Change | Catch-up | Live p99 to the server |
|---|---|---|
| Start (the suppliers were not yet members of the rooms) | 3,353 s | 114 s |
| Runs share a header; a live message that a scan reaches first stays live | 3,280 s | 66 s |
| The backlog is part of a parent's cost, so trees spread over both links | 1,885 s | 16 s |
| Full frames on a saturated link | 817 s | 18 s |

The last was a bug. The line-rate bucket refills at 99.5%, so a lasting backlog drained it to its threshold, and every
frame then held 48 bytes. The counters showed 82 kbit of text in 300 kbit. We had blamed the trees. Runs were expected
to gain 12%, but were measured only while that bug left one message in a frame, so their own gain is unknown.

## A region of 25 servers

`rejoin` seed 2, reduced to the cut-off region and all satellite gateways, with a cut of one hour. Limit about 1,900 s.

| How the backlog enters the choice of parent | Catch-up | Worst bystander window | Live p99 to / from |
|---|---|---|---|
| Not at all (frames 1.7 times longer) | 5,111 s | 1,220 s | 55 / 39 s |
| As a delay that children inherit | 4,570 s | 769 s | 58 / 52 s |
| As a cost of the own link and a price for novel rooms, weight 0.02 | 3,416 s | 45 s | 50 / 45 s |
| The same, frames 1.7 times longer | 3,653 s | 47 s | 57 / 51 s |
| The same, weight 0.06 | 3,323 s | 47 s | 72 / 62 s |

With an inherited delay, two entries of one cluster each imported every tree, since the other looked no faster. As a
price, rooms that a neighbour fetches anyway are free. Longer frames gained nothing and were dropped. The weight is 0.04.

## A regression on `rejoin`

At 0d93f33, seed 301 had a worst bystander window of 750 s, against 60 s at 574a35f. No bystander was late. The region's catch-up took 9,158 s, and after 7,200 s the checker counts its servers as
bystanders again. On seeds 1 to 8 the longest catch-up had risen from 6,100 to 6,866 s, and the live p99 to the region from 110 to 136 s.

These runs keep only the region, its neighbours and the gateways, which send the other servers' messages. Each cell is a mean over seeds 2, 3, 4, 6 and 301.

| Variant | Longest catch-up | Live p99 to the region |
|---|---|---|
| 574a35f | 6,382 | 90 |
| 0d93f33 | 7,285 | 119 |
| With adaptive item headers | 6,284 | 113 |
| And full frames for an old backlog | 5,779 | 122 |
| And runs that span the messages which the peer holds (rejected). The next five rows each change this one | 6,198 | 129 |
| No urgent messages first | 5,371 | 111 |
| No queue is a stall | 5,821 | 117 |
| The delay of the link's other trees counts in a move | 5,685 | 140 |
| Children inherit 0.8 of the backlog's delay and 0.4 of its price | 5,644 | 127 |
| The outage's last 3 minutes are not live | 5,870 | 83 |

Sending urgent messages first costs about a tenth: it breaks the runs, and each move's `Want` must list them. It also raises the p99 of all messages, since it delays the oldest normal ones. It stays,
because orders matter more. The last 3 minutes had been made live for short outages; after a long one they fill the thin links' live queues, only to be held.

The spanning runs gained nothing, and in about a fifth of their runs a message crossed a link twice; no run without them had that. In the one that we traced, a `Barrier` had expired the record of the first crossing.
Probably a lost run then made numbers pending that the peer had not requested. The higher inherited delay raised the bystanders' worst window by about a fifth on three seeds.

The second table is from a later commit. Its last column is from runs of all 300 servers, seeds 2, 3 and 5 to 8, in which the bystanders start to send at 7,000 s.

| Variant | Longest catch-up | Live p99 | Bystanders' first window |
|---|---|---|---|
| The last 3 minutes of a long partition are not live | 6,621 | 74 | 83 |
| And full frames from 10 sequence numbers for each bps (c455257). The next rows each change this one | 6,110 | 85 | 82 |
| No move for a catch-up under 800 s, instead of 200 s | 6,253 | 84 | 74 |
| Children see 0.3 of the backlog's price | 5,923 | 87 | 83 |
| Both | 5,815 | 86 | 70 |

The last three rows change `IGNORED_CATCH_UP_S`, and apply `INHERITED_BACKLOG_SHARE` to the price. They were measured too late for c455257. On `overload` seeds 21 to 34 they left the p99 at 83 s.

These are runs of the whole preset, seeds 1 to 8 and 301. The last column includes the adaptive item headers.

| Mean | 574a35f | 0d93f33 | c455257 |
|---|---|---|---|
| Longest catch-up | 6,242 | 7,121 | 6,217 |
| Live p99 to the region | 113 | 146 | 92 |
| Bystanders' worst window | 77 | 158 | 85 |
| p99 of all messages | 7,072 | 7,490 | 7,201 |

## Open

- Origins take turns, so light trees finish first, and the few heavy ones that remain cannot fill every link. Serving the
  longest backlog first would fix that, but would hold every origin's new messages until the end.
- A region makes 20 to 50 moves a server while it catches up.
- One run with 100 servers, on the code of commit 6255be5, stalled with idle links until the six-hour aging of logs. The
  same scenario did not stall on later code, and the cause is not known.

## The full-size test

**A server in every room** returns on two 2 kbps links after two hours, and is owed 36,000 messages:

    cargo test --release -p thicket-sim --test simulation catch_up -- --ignored --nocapture

| Figure | Result |
|---|---|
| Catch-up | 1,974 s; the backlog over the spare capacity is 1,883 s |
| With a further cut and a restart of each end | 2,187 s; no message crosses a link twice |
| p99 of live messages to it and from it, until shown or held | 17 s and 14 s |
| Heap early, late and after catch-up | 162, 163 and 149 kB; a supplier's 884, 851 and 866 kB |
