# The baseline

Commit `1351c70`, tagged `baseline`, is the first with the whole path from a client over trees and emulated links, the
simulator, the cluster launcher, the demo and the README. Later versions are measured against it.

Tree balance, the text model and parity were developed alongside that path, so the baseline already contains most of them.
The first working protocol, before any tuning, is `0660230`. With its interim text model (184 bits a message) it had a p99 of
34.6 s on `peak` at 1 message/s and 1,936 s at 5, on seed 1.

Acceptance presets, seed 11, one run each. The outside checker found no violation, and nothing was refused. The runs at
1 message/s were traced, so their link promises were checked too.

| Scenario | Driver | p50 | p99 | Worst server's p99 |
|---|---|---|---|---|
| `peak`, 1 message/s | simulator | 13.9 s | 31.2 s | 48.2 s |
| The same, redundancy 2 | simulator | 12.4 s | 27.5 s | 54.0 s |
| `uplink`, 1 message/s | simulator | 12.5 s | 27.1 s | 95.0 s |
| The same, redundancy 2 | simulator | 11.7 s | 52.8 s | 228.2 s |
| `peak`, 1 message/s, 1,200 s | 300 processes, real time | 14.6 s | 34.2 s | 55.2 s |
| `peak`, 5 messages/s | simulator | 15.8 s | 37.5 s | 56.0 s |
| `uplink`, 5 messages/s | simulator | 16.7 s | 85.8 s | 446.7 s |

The last row exposed a fault that no tuning seed had shown: a 1,200 bps modem was the root of a tree, and its receiver delayed
all of that tree. Doubling the weight of capacity in the election gave 33.9 s. Seed 11 has therefore been tuned on, and later
figures use seeds 12 to 14.

## The second release against the first

From the simulator, in seconds, on seeds 401, 402 and 403.

| Figure | `574a35f` | `2b2a744` |
|---|---|---|
| `peak`, p99 | 41.9 / 42.3 / 39.4 | 35.7 / 36.4 / 35.2 |
| `headquarters`, p99 | 1,229 / 1,494 / 1,884 | 40.0 / 42.6 / 43.4 |
| `blackout`, p99 | 544 / 568 / 707 | 76 / 88 / 82 |
| `blackout`, sends refused | 1,342 / 1,293 / 2,114 | 0 |
| `relay-death`, bystanders' worst window | 184 / 135 / 312 | 107 / 104 / 111 |
