# Running the simulator's nodes on all cores

## Problem

At 30e24087 the simulator ran on one thread. `peak --nodes 3000` took 68 minutes for 55 simulated ones, so no protocol change could be tuned at the target size.
In a profile of `mixed-faults` with 300 servers no function had over 3% of the samples, and the link model, the checker and the files had under a tenth together.
The work is in the nodes, and no local optimization could give a factor of ten.

## Design

The sequential event loop stays the definition of a run. Threads only compute its node steps in advance.

1. A window is as long as the least delay of a link: 0.43 s in the presets. Every arrival within it is therefore already in flight at its start.
2. Each host gets its arrivals and client actions, and runs to the end of the window on any thread. It retains its frames and events, each with the key of the event that caused it.
3. The event loop sorts those by key, and offers the frames to the one link model in the order in which a sequential run would have offered them.
4. The checker with the files, and the delay tracer with the healthy-path checker, process the previous 10 s on two further threads. They read no node: a host copies what they need.

Faults and samples of statuses end a window. A stopped or paused node, and one with a link whose least delay is under 20 ms, runs in the event loop as before.

| Option | Why not |
|---|---|
| Partitions with a link model each | The directions of a link share a random generator, a fade process and, if half duplex, the channel. Splitting them changes every recorded seed, and a half-duplex link has no lookahead for its state |
| Optimistic execution | A node cannot be rolled back cheaply |

The link model changed in two ways, since arrivals are now processed before earlier offers. `duplicate` has a random generator for each direction, and events of equal time have a total order.
Runs without nets and duplicates kept their bytes: `new-rooms --nodes 100` has the same `history.jsonl` and `frames.jsonl` before and after.
A typing hint for a run-time room is now sent only if the node knows the room, since another thread may be creating it.

Two checks read other nodes while those are ahead by up to one window: that of a declared gap, and that of a link which is taken as failed.
`run_to_end` uses the same windows on one thread, so no result depends on the thread count. The fuzzer processes event after event.
