# Running the simulator's nodes on all cores

## Problem

At 30e24087 the simulator ran on one thread. `peak --nodes 3000` took 68 minutes for 55 simulated ones, so no protocol change could be tuned at the target size.
In a profile of `mixed-faults` with 300 servers no function had over 3% of the samples, and the link model, the checker and the files had under a tenth together.
The work is in the nodes, and no local optimization could give a factor of ten.

## Design

The sequential event loop stays the definition of a run. Threads only compute its node steps in advance.

1. The lookahead is the least delay of a link: 0.4 to 0.5 s in the presets. Every arrival within that time is already in flight. A window lasts half of it.
2. Each host gets its arrivals and client actions, and runs to the end of the window on any thread. It retains its frames and events, each with the key of the event that caused it.
3. The event loop sorts those by key, and offers the frames to the one link model in the order in which a sequential run would have offered them.
   Meanwhile the hosts run the next window.
4. The checker with the files, and the delay tracer with the healthy-path checker, process the previous 10 s on two further threads. They read no node: a host copies what they need.

Faults and samples of statuses end a window. A stopped or paused node, and one with a link whose least delay is under 20 ms, runs in the event loop as before.
While such a node is running, windows have the whole length and do not overlap.

| Option | Why not |
|---|---|
| Partitions with a link model each | The directions of a link share a random generator, a fade process and, if half duplex, the channel. Splitting them changes every recorded seed, and a half-duplex link has no lookahead for its state |
| Optimistic execution | A node cannot be rolled back cheaply |

The link model changed in two ways, since arrivals are now processed before earlier offers. `duplicate` has a random generator for each direction, and events of equal time have a total order.
Runs without nets and duplicates kept their bytes: `new-rooms --nodes 100` has the same `history.jsonl` and `frames.jsonl` before and after.
A typing hint for a run-time room is now sent only if the node knows the room, since another thread may be creating it.

Two checks read other nodes while those are ahead by up to one window: that of a declared gap, and that of a link which is taken as failed.
`run_to_end` uses the same windows on one thread, so no result depends on the thread count. The fuzzer processes event after event.

## Measurements

All are CPU or wall times of the simulator's process on a 32-core AMD EPYC virtual machine. *Quiet* means that nothing else ran. Otherwise the load average was 40 to 70 and the build had no LTO,
so only comparisons within a row hold, and each is from one run. Scenarios are those of the acceptance generator.

| Change | Measurement | Result |
|---|---|---|
| Windows without overlap (97321f73) | Quiet, against 30e24087, `peak --nodes 1000 --duration-s 1200`, seed 501, three alternating runs, with text coding | 203 / 254 / 216 s against 51.7 / 23.5 / 22.2 s. The first had contention on the host. 15 cores were busy on average |
| All changes (6822d618), with newer protocol code | Quiet, the same scenario, one run on another machine of that type | 21.4 s, with 17 cores busy. The gain over 97321f73 is within the noise, although the model below predicts more. The CPU time rose by 11% |
| Windows and the new report, on one thread | Both binaries at once on one core, `peak --duration-s 900`, seed 501 | 88.0 s against 75.3 s, with the same history. A host now handles several events in a row |
| The same, fuzzing | Both at once on one core, 56 seeds | 89.4 s against 93.2 s. Hosts have since stopped sampling pending records in settled trees, which was not timed |
| Costly hosts first | Model: each host's measured CPU time in each window, scheduled on 32 cores. `peak --nodes 1000`, 263 s under load | 4.2 s against 3.6 s; the even share is 3.4 s |
| Overlap of replay and hosts | The same model. Distributing the inputs took 1.1 s and the replay 2.6 s, so the serial part equalled the parallel one | 7.3 s against about 5.3 s. Half windows were estimated, not measured |
| Huge pages for glibc's allocator | Five allocators at once, `peak --nodes 600 --duration-s 900`, 2 threads | 152 s and 922 MB against 134 s and 991 MB |
| mimalloc; jemalloc; jemalloc with huge pages | The same. Not kept, since a global allocator would also change the server's memory | 140 s and 1,027 MB; 143 s and 1,024 MB; 123 s and 1,177 MB |
| The map's layout and the floors on all cores | Profile of a report for 2,500 servers | They had taken 30 s and 5 s on one thread. Not timed afterwards |
| A journal for the disk's state; holders of 64 bytes in the delay tracer | Heap profile, below | The table that the journal replaces was 6% of the heap. Not measured alone |

At 6822d618, quiet, seed 501, one run each: the whole `peak --nodes 1000` took 68 s and 3.1 GB, with 18 cores busy. `mixed-faults --nodes 2500` took 470 s and 17.6 GB, with 14 cores busy.
The targets were 10 minutes and 16 GB. Why half of the cores were idle was not measured. The candidates are the costliest host of a window, the threads' sleep between windows,
and the drain, in which few hosts have work and the checker no longer overlaps them.

`mixed-faults --nodes 1000` at fe4d1b81 took 2,197 s of CPU time and 3.3 GB for 9,490 simulated seconds, of which 5,290 were the drain of a few slow nets.

The limit for `peak --nodes 1000` on 32 cores is the hosts' CPU time divided by 32: 3.4 s for 263 simulated seconds, against the model's 5.3 s.
In `mixed-faults --nodes 1000` the costliest host of each window takes 0.8 to 2 times that even share, most in the cold start, so a hub bounds the speed.

## What stands in the way

**Memory is the core's state for each log at each server,** which grows with the square of the federation. A heap profile of `mixed-faults --nodes 1000` at about 1,400 s, at c7f707f4, had 2.4 GB:

| Owner | MB |
|---|---|
| A `Channel` for each log and link | 560 |
| `Logs` | 325 |
| Names and streams of sessions and nets | 260 |
| The simulated disks: rows; state | 240; 160 |
| The delay tracer; the checker | 150; 75 |
| Searches | 80 |

Limiting which logs a server knows removes most of the first four rows.

**CPU time is spread out, and mostly cache misses.** At fe4d1b81 `review_logs` has 13 to 18% of `mixed-faults --nodes 1000`, since a changed tree visits each of its logs on each link.
`rebalance_trees` has 3 to 8%, `Admission::apply_changes` 3 to 5%, and everything outside the hosts 5 to 7%.

**Stations of a net with a latency of milliseconds run on one thread,** as with the built-in modem profiles. A collision is decided at the end of a frame, so such stations have no lookahead among themselves.
The untried remedy is a second link model for each group of connected nets, with the same seeds, which one worker runs together with the group's hosts. The event loop would then discard its own arrivals on those nets.

**`thicket plan` made at least ten runs,** three for the verdict, twelve idle hours, and six or more upgrades. From the idle cost at 1,000 servers, 0.09 s of CPU time a simulated second, the idle run alone
would have taken about 15 minutes on 32 cores for 2,500 camps. Ranking single upgrades also says little there, since each helps a few camps of hundreds. Above 500 camps a plan therefore has five runs:
the verdict's three, two to ten idle hours, and one with the bottlenecks of all failing camps upgraded. One idle hour of a link is within about 25% of its mean, which is some 100 bytes.
`tests/benchmarks/plan.py` times it.

That was not enough. On a quiet host of 32 cores without AVX-512, the plan for 2,500 camps had not ended after 895 s and 15,700 CPU s. A second attempt uses one seed above 1,000 camps, and omits the full mesh above 500, which runs on one thread.
The verdict then came after 720 to 780 s, with 23 GB, and the rest had not ended at 880 s. The verdict's one run takes about 9,500 CPU s, which is 300 s on 32 cores. It keeps about 20 cores busy for five minutes and 10 to 17 for the next five,
and its last two minutes have 2 to 4. It costs more than `mixed-faults` of the same size; that was not traced. `--verdict-only` thus ends within 15 minutes, and the whole plan does not.

## The limit in reports

The earlier floors ignored faults, so `mixed-faults` had a floor of 19 s beside a p99 of 2,086 s. The limit now floods each acknowledged message over the links that work, and adds a queue at each receiver:
1,127 s for all pairs and 15 s for bystanders, with 300 servers. It goes through the checker's own aggregation, so every figure has a limit with the same definition.

Queues into thin cuts of several servers and turns on nets came later. With them, on seed 501, the bystanders' limit is 18 s, and the worst bystander's 148 s. On `nets` it is 10 s at the median and 22 s at p99.
A turn is counted in a cycle of empty frames, so that is still as low as a scheduler that knows every queue reached in a separate model (11 and 23 s), and half of what one that has to poll did (17 and 45 s).
A schedule that reserves airtime would be closer to what is possible, but it is no bound, and it would have to take the messages one after another.

The split of the bystanders' slowest 1% used to count a camp behind a stopped relay as a bystander. That put the blame on links, although 78% of the slow deliveries of real bystanders had waited longest on a net.

A message that an outage had destroyed counted as loss recovery until it arrived. The outage is now a cause of its own, and the wait after it is queueing.

## Logs of several hosts

A host's log grew to 800 MB in an hour at 3,000 servers. Checking the link promises on each host would have removed its frame records, but a host sees only one direction of a link between two hosts,
and after a crash it has lost the offers that its budgets count. The log is instead compressed, and has the totals once a minute instead of every 5 s, so the merge still checks everything.
With real processes, `mixed --nodes 75` on two hosts had 24.3 MB of records in 4.0 MB, and the rarer totals saved another 7 MB of records. It was not measured at 3,000 servers.

## Expected failures of the fuzzer

Two seeds became scenarios with a known value, above which the test fails with another text. A room seed that passed after a change of random draws failed with 11 of 60 link seeds,
and two others with 4 of 60 and about 27 of 45. Running a recorded scenario with many link seeds therefore keeps showing a bug, but does not bound it.
