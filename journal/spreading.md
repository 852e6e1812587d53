# An origin that sends most of the traffic

All figures are from the simulator, on `headquarters` with 300 servers.

## The problem

An origin used one tree, so all its messages entered a server over one link while the others idled. At 574a35f the p99 is 1,542, 2,306 and
1,510 s on seeds 31 to 33.

## The options

| Option | Decision |
|---|---|
| Choose the tree for each message of one log | Not built. Every tree would have to answer the other trees' sequence numbers with filtered ranges, and each request would name a residue class |
| Several logs, written in turn, each on its own tree | Built as *stripes*. Replication is unchanged, and only the order in which messages are shown knows of them |
| Stripes for every origin | Not built. Each log costs every server a name and a request, and a message waits for the slowest of the trees |

| Stripes | p99, seeds 1 to 4 | Worst server |
|---|---|---|
| 6 | 38.5, 38.5, 42.8, 42.4 | 141, 73, 158, 150 |
| 10 | 37.8, 37.8, 41.4, 40.8 | 92, 73, 174, 106 |

Ten are kept. More were not tried.

## An origin near the threshold

In a run of `long-fades` on 60 real processes, one origin started and stopped spreading five times in an hour, which named 55 logs. Spreading began at
30 s of excess and ended at 0, so a quiet half minute undid it. It now lasts at least 15 minutes. In the simulator, on six seeds of that scenario, the p99 stayed at
199 s, and the worst server's fell from 417 to 354 s on average.
