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
