# CPU time of the simulator and the server

The requirements are 60 s of one core for `thicket sim run` on the 300-node `peak` scenario, and 1% of a core for a real
server at peak. No change here alters `history.jsonl` or the coded bits.

The prefetching below was deleted after 574a35f, because it needed `unsafe` code and touched every module of the core.

**Neither is met.** User time on a separate AMD EPYC virtual machine with no other process, the commits alternating:

| Command | `9723eae` | `36867d1` |
|---|---|---|
| `RAYON_NUM_THREADS=1 thicket sim run`, `peak` seeds 1 / 12 / 13 | 74.5 / 81.8 / 78.1 s | 64.4 / 67.7 / 66.4 s |
| `thicket sim fuzz --count 200 --jobs 12` | 85 / 81 / 101 s | 83 / 94 / 76 s |
| `thicket codec measure`, 3,000 lines, decoding | 1.16 / 1.18 / 1.32 ms | 1.33 / 1.34 / 1.28 ms |
| The same, encoding | 1.19 / 1.21 / 1.36 ms | 1.39 / 1.42 / 1.33 ms |

The gain on `peak` is 15% there, against 29% for a shorter `peak` on the loaded host where the changes were chosen. I did
not find the cause; tuning under load probably overrated prefetching. The later commit also has protocol changes and
stricter checks, whose first part cost 3% of `peak` and 9% of fuzzing. Fuzzing and the codec gained nothing measurable on
that machine, and the codec was slower in two of three pairs. On the loaded host, with all 15,000 lines, encoding went from
1.05 / 0.86 / 0.91 ms to 0.71 / 0.86 / 0.69 ms, and decoding from 0.97 / 0.79 / 0.83 ms to 0.74 / 0.89 / 0.73 ms.

## Second round

### Method

The host was a 32-core AMD EPYC virtual machine with a load average of 30 to 50, on which one binary took between 22 and
29 s from run to run. So the versions under comparison ran **at the same time on one core** (`taskset`), where two copies
of a binary agree within about 2%. Each row is one such comparison of user time, on seed 1, which was also the profiled
seed. The scenario is `peak --duration-s 1500` unless stated. Rows marked *profile* are shares of `perf` samples, not
separate builds.

With these changes alone applied to 9723eae, the histories of `peak`, `any-to-any` and `rejoin` are byte-identical at
full length. The last row was compared only on `any-to-any --duration-s 1500`.

### The limit is memory latency

A pointer chase took 16 ns over 2 MB, 106 ns over 4 MB and 160 to 230 ns beyond that: other processes use most of the L3 cache.
`peak` has 2 million crossings and 400 MB of state, so one dependent miss for each crossing costs 0.4 s, or 0.5%. Nearly
every hot line was such a miss. The text model was 11% of the samples, not the third that its time for a message suggested.

`rejoin` was suspected of scaling badly with its backlog. It does not: it simulates 19,200 s of peak traffic, took 406 s
against 92 s for the 4,240 s of `peak`, and has the same profile, plus 2% for `advance_searches`.

### Each change

| Change | Gain |
|---|---|
| The next five together | 10%; fuzzing 8% |
| One AES backend for each frame. The cipher broadcast its round keys to 512 bits for each block. | About 2%, profile |
| Cache each link's send time until the link is mutated | About 2%, profile |
| The encoder predicts 16 tokens in one pass over the weights, and the kernel masks fewer nibbles | 1.4%, profile |
| Appraise each parent once a tick instead of three times | Fuzzing about 6%, profile |
| Inline bit sets, level tables and user names; own range set; state writes in batches | The remainder |
| **Prefetch breadth-first what each event reads** | **17%** |
| Per-link maps with inline keys, static X25519 results computed once for each link, 128-bit heap keys | 6% |
| The last two rows, on 50 fuzz seeds | 16% |
| Record observations in batches of 10 s | 5% |
| Search range sets from their end, and prefetch more of the channels | Under 1% |
| Scan count buckets linearly, and sum only the shorter half of a context | About 1%, profile |
| Keep the cached send times when only the shared modem changes | 10% of `any-to-any` |

### What failed, or was not worth its cost

| Try | Result |
|---|---|
| Run each node ahead by the minimum delay of its links, and replay its outputs in order (commit 967d7b1) | Exact, but no gain: 24.4 / 22.2 / 26.2 s against 23.4 / 27.7 / 25.2 s, on separate cores. I expected 20 to 30%. A batch has only 5 events, and they touch different links, trees and logs. |
| Prefetch the next event's node during the present event | 0.2% and 1.3% |
| Keep the earliest request time of a send window instead of scanning it | -0.7%; fuzzing 1.3% |
| Read the weights in alternating directions, so that more stay in the L2 cache | No gain within a noise of 10%. The kernel is nearly as slow from the L1 cache: 15 µs a token against 18. |
| Fat LTO with one codegen unit | 4%, but 6 minutes for the last step of every release build |
| mimalloc, preloaded | 3% and 4%. It would also change the server's memory use, which was not measured. |

Not tried: a compact layout for the state of each log and channel, and fewer than the roughly 16 allocations a frame.

### The server

`thicket cluster run` with 60 nodes at 5 messages/s, both versions at once; `perf` samples of the five busiest servers.
The kernel had 44% of the samples, half of that in waking and switching threads. Text decoding had 16%.

| Change | Gain |
|---|---|
| The feed reads the database once, and only after an event that changes it. It had read twice after every event, dropped hints included. This row includes the core's changes above. | About 14% |
| No fault file unless the scenario needs one. This is test equipment, which a deployment never ran. | About 6%, profile |
| The node's thread polls the UDP sockets, instead of a runtime worker. This build also had newer protocol code. | About 5% |
| One runtime worker instead of two; not kept, since all clients would share it | 2% |

Then 300 processes on `peak --seed 11 --duration-s 1020`, again both versions at once, one run each, at a load average of
about 40. Both kept every promise that a cluster checks. Shares of a core, with the trace that a cluster writes:

| Server | 9723eae | After |
|---|---|---|
| Busiest, over the run, whose first 600 s are idle | 0.98% | 0.70% |
| Busiest, from 690 s to 1,010 s | 1.80% | 1.29% |
| Median, from 690 s to 1,010 s | 0.61% | 0.52% |

**The busiest servers still miss 1% under sustained peak traffic on that host.** What remains is spread out: decoding 19%,
SQLite about 13%, fsync 8%, `ppoll` 6% and `sendto` 5%. The decoder gained little: it cannot batch, and each token takes
2.1 million multiplications.

## First round

`peak` took about 100 s, and these changes saved about 30%.

All figures are user CPU time of the simulator, built without LTO and with only the simulator, the codec, the core and
the core's dependencies optimized. The host had 32 cores and a load average of 60 to 75, which inflates the times and
adds noise of about 10%. Only seed 1 was measured, which is also the seed that was profiled.

| `peak` | Before | After |
|---|---|---|
| Run 1, before the overload changes | 131 s | 97 s |
| Run 2 | 141 s | 94 s |
| Run 3 | 144 s | 103 s |
| Peak resident memory | 369 MB | 398 MB |

### The profile

The text model's matrix product took 9% of the samples, and no other function more than about 3%. Most hot lines are the
first access to a structure. That suggests cache and TLB misses, since consecutive events belong to different nodes.
Hardware counters were not available to confirm it.

### Each change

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

## Huge pages were removed

The request for huge pages was the only unsafe code that changed the allocator's settings, and it made the process keep
all freed memory, which does not suit a planner that runs several simulations at once. It was deleted, at the cost that
the table above shows. `sim run` and `plan` now [get them from glibc](parallel-simulator.md#measurements), without unsafe code.

## Coded text between runs

The built-in model for 25 languages takes about 10 ms a body, so the 15,000 bodies of an acceptance scenario took one core 150 s or more
before a run of 70 to 150 s began. Shortened raw bodies avoid that, but change the lengths. `THICKET_TEXT_CACHE` keeps the real payloads
in a file instead, so a run is identical with and without it.
