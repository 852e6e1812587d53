# Hints

## Problem

At peak there are 5 typing and 3.3 presence hints a second. At about 25 bits each, presence alone is 80 bps into every
server, so most hints cannot cross slow links. They must add under 5% to the p99.

## Options

| Option | Verdict |
|---|---|
| Only in frames that are sent anyway | Not built. A quiet federation has no such frames, and that is where typing is useful. |
| A fixed share of airtime | Not built. The same share delays a message 20 times more at 100 bps than at 2 kbps. |
| An allowance in delay | Chosen. Extending a frame of T seconds by x adds x(T + x/2) to the integral of a message's wait, so one bucket covers added bits, frames of their own and every link rate. |

Hints use the session's user indexes but never define one: 12,000 names from presence would lengthen the indexes of
messages, and a definition needs its loss to be tracked.

## Result

Simulator, commit e932cf3, peak with 300 servers, seed 1, bodies shortened to 122 bits. One run each, so the p99
difference is near the noise. The allowance of 0.02 s a hop was the first value tried.

| | p50 | p99 | Wire bytes | CPU | Hints shown / dropped |
|---|---|---|---|---|---|
| Hints removed from the workload | 16.1 s | 39.7 s | 89.1 MB | 61.0 s | |
| With hints | 16.3 s | 40.3 s | 94.4 MB | 61.7 s | 812,820 / 1,452,413 |
