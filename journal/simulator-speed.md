# Simulator speed

The goal is 60 s of one core for `thicket sim run` on the 300-node `peak` scenario. It took about 100 s. The changes
below save about 30%, so **the goal is not met**. They leave `history.jsonl` byte-identical on `peak` and on a 30-node
`chaos`.

All figures are user CPU time of the simulator, built without LTO and with only the simulator, the codec, the core and
the core's dependencies optimized. The host had 32 cores and a load average of 60 to 75, which inflates the times and
adds noise of about 10%. Only seed 1 was measured, which is also the seed that was profiled.

| `peak` | Before | After |
|---|---|---|
| Run 1, before the overload changes | 131 s | 97 s |
| Run 2 | 141 s | 94 s |
| Run 3 | 144 s | 103 s |
| Peak resident memory | 369 MB | 398 MB |

## The profile

The text model's matrix product took 9% of the samples, and no other function more than about 3%. Most hot lines are the
first access to a structure. That suggests cache and TLB misses, since consecutive events belong to different nodes.
Hardware counters were not available to confirm it.

## Each change

Huge pages were measured by one run of the final binary with them disabled. The other rows are not separate builds: they
are the `perf` samples of the affected functions, before and after, both without huge pages.

| Change | Before | After |
|---|---|---|
| Transparent huge pages for the heap of `sim run` (whole run) | 124 s | 94 to 103 s |
| Decode each body with the probabilities that its encoding computed | 19.5 s | 11.4 s |
| Skip the graft histories that an acknowledgement cannot change | 1.6 s | 0.2 s |
| Cache the server count of an interest, and preallocate in `compute_loads` | 1.6 s | 0.4 s |
| Cache the earliest tree timer, which every commit and `poll_timeout` scanned for | 2.6 s | 1.6 s |
| Pricing: test membership in a bit set, reuse the buffer, cache the highest price | 2.2 s | 1.6 s |
| No division in `Federation::get_tree` (within the noise) | 1.3 s | 1.1 s |
| Compare whole words before building a graft (no measurable gain) | 0.25 s | 0.25 s |

The first profile covered only the start of a run with `--raw-text`, which was a mistake. It attributed more than 6% to
pricing and 3% to the caller of `get_tree`, and so overstated the last three rows.

## Not tried

- Another global allocator. It would also change the daemon's memory use, whereas the huge pages affect only simulation.
- Omitting the decoding of bodies. The checker would no longer test the arithmetic decoder and the text restoration.
- Caching `Link::get_due_times` (4 s), the largest remaining function of the core. Every change to a session would have
  to invalidate the cache.
- A compact layout for the state of each log and channel. It is the likely source of the remaining 10 s or more.
