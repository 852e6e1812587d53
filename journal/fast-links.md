# Fast links and hubs

On a fast link or a hub the limit is CPU time, windows and timers, not airtime. Unless a row says otherwise, figures are from real processes
(`tests/benchmarks`), in single runs on a shared 32-thread host at a load average of 40 to 170, so wall times are upper bounds. "Before" is 0.3.0.
[performance.md](../docs/performance.md#fast-links-and-hubs) has the current figures.

## Urgent messages behind a backlog

**Problem.** The feed decoded every row of every room in order, on one core, and no client could pass its end. Behind 200,000 messages an order waited
for 574 s, while the status said `catching_up: false`.

| Option | Result |
|---|---|
| Only let the feed pass a backlog undecoded | Frees the clients of other rooms. A reader of the backlog's own room still needs two minutes to reach the order |
| Keep the backlog out of the timeline until it is decoded, so that the order is held and previewed as on a slow link | Not built. A client that reads more slowly than the server decodes would still be behind, and the core would depend on the text model |
| A separate channel for urgent messages | Not built. Existing Matrix clients and scripts would not read it |
| **Previews ahead of each reader's cursor** | Chosen, with the first option. Every client already handles previews, and the cursor records which it has had, so a resumed reader gets each once |

A limited Matrix sync needed two more changes. It put an order in its gap, so it now starts with previews of what it skips. It also decoded 100 messages
only to discard them, and waited behind the backlog's batches once for each room: 3.6 s at worst. The gain of removing that is not measured:
the only later run was at a load average of 320, where the camp got one core and every client waited up to 8 to 11 s.

An order still waited for up to two such syncs, each of which decodes every room's latest events. A limited sync that takes over 100 ms now yields to a sync of only the urgent previews.
With 50,000 multilingual texts and all processes on two cores of a host with a load of 55 to 75, in alternate runs of 35 s, the slowest of 51 orders took:

| Client | Before, release build | After, development build |
|---|---|---|
| Matrix with a timeline limit | 4.1, 4.7, 5.8 s | 2.1, 1.3, 2.5 s |
| A stream of a room without a backlog, which is the least possible in that run | 1.4, 2.2, 2.1 s | 2.0, 1.3, 2.4 s |
| A stream of the backlog, whose code did not change | 1.5, 3.0, 2.3 s | 3.2, 2.3, 3.9 s |

Its test also showed that a limited sync notified again of an order that an earlier sync had previewed.

**Decoding.** One text takes 3.1 to 3.7 ms of CPU on this host with the multilingual corpus. Texts now advance in batches of 32 that share each pass over the
weights, on all cores. The whole camp then needs 2.4 ms a message, storing and five clients included. Nine tenths of that is the codec, and 40% is the matrix kernel,
which is now limited by arithmetic and not by memory. The limit on four such cores is therefore about 1,650 a second.

A second attempt found why another host needed 5.4 ms: it probably lacks AVX-512 VNNI, and the AVX2 kernel shared no work between the texts of a batch. These are CPU ms for one text of the multilingual corpus in batches of 32,
on one loaded host, alternately, with the AVX2 kernel forced in the last three rows:

| Kernel | ms |
|---|---|
| AVX-512 VNNI, 4 texts a pass | 1.40 to 1.53 |
| The same with 6 texts, or batches of 64 | 1.33 to 1.69. No gain |
| AVX2, one text a pass | 3.39 to 3.57 |
| Two texts a pass, inlined, which kept the sums on the stack | 3.95 to 4.71 |
| **Two texts a pass, in registers** | 2.80 to 2.89 |

With AVX2 the kernel is two thirds of the time, and four cores decode at most about 1,400 texts a second before they store or serve any. Only a smaller model would change that.

A wrong turn: the first timings used an incremental build, in which the codec's helpers are not inlined and it is five times slower.

## A hub's restart

| Cause | Change | Gain |
|---|---|---|
| A root that restarted alone waited out an election of 76 s that nobody contested | It reclaims its tree once a majority has returned without another root. Its neighbours need no `Verify` for a root's own offer | First delivery after 11.8 s with 100 camps, and under 10 s with 20 in the simulator |
| The hub could not attribute frames from a new NAT port, and the camp kept its session for 900 s | Recovery initiations | 953 s to 11 s |
| The rooms without each child took quadratic time, and each commit took only 8 datagrams | Prefix and suffix unions; 12 kB a commit; a larger socket buffer | 75 to 44 CPU s with 500 camps, together |

With 500 camps the hub's thread was then still saturated. About 70% of its profile is the loops of `review_logs` over every log and every peer, mostly cache misses in the peers' maps of
channels and names; `take_actions` is about 4%. Each step of each returning peer (its `Graft`, `NameVerdict` and `Subscribe`) marks all logs as changed, and a commit took at most 12 kB of datagrams.
A server with 32 or more links and no net now pauses between commits for four times the last one's duration, up to 0.5 s, and processes datagrams meanwhile. A client's request ends the pause.

| Camps | Hub's CPU s, without and with the pause | First delivery, s | Backlog delivered, s |
|---|---|---|---|
| 500 on three cores, one run each | 42.9; 18.3 | 19.1; 16.0 | 56; 62 |
| 100, seeds 1 to 3, alternately | 1.5 to 1.7; 1.2 to 1.6 | 11.4 to 11.6; the same | 14.8 to 15.1; 14.6 to 15.1 |

These builds had no link-time optimization. The 500 camps starve each other, so their wall times say little about the hub.

An ordinary initiation during a silence would have ended sessions that are only in a fade, and with them all their requests. Storing session keys
would have cost forward secrecy. A stateless reset has no link whose budget could pay for it.

## A better link

The cost model moves one tree in 10 s, distrusts a link after an outage, and knows no price for an allowance. Giving bytes a price would have changed every
choice on thin links, so a link of a better class is instead chosen outright. With probes 1.5 s apart, the first message follows a fast link's return after 1.1 s, not 56 to 71 s.
After such a return a metered backup carries 171 bytes in 10 minutes, where it used to keep all traffic. A *slower* free link [followed later](relay-restarts.md#a-metered-backup).

## A swinging rate

The estimate stopped at a 24th of the configured rate. Lowering that floor alone cannot suffice: each acknowledgement frees 8 frame numbers, and full frames refill them before
two late reports have arrived. So bytes in flight are bounded by recent deliveries too. These recoveries were tried in the unit tests' channel:

| The rate is quadrupled after a frame without delay | Result |
|---|---|
| On any saturated link | Short frames prove nothing: the rate oscillated between 2 and 8 kbps with queues of 8 s, and recovery stalled at 10 kbps |
| **If the frame is full, or would have taken over a second** | Queues of at most 1 s at 2 kbps, and recovery in 6 to 12 s. At 200 kbps the estimate still oscillates, with queues of 4 s and the full throughput |

### The queue after a fall

An urgent message waits behind what was sent before the fall was noticed. Two further attempts ran in the unit tests' channel, with 100 messages a second and three times of the fall:

| Attempt | Longest queue at 50 ms of latency, s | At 300 ms | Bulk frames in the first 20 s at 600 ms |
|---|---|---|---|
| As it is: 3 times the recent deliveries in flight, and at least 2,400 bytes | 22 to 23 | 25 to 30 | 1,486 |
| 2 times | 18 to 23 | 23 to 24 | 1,367 |
| 1.5 times, and at least 1,200 | 14 to 21 | 22 to 24 | 1,286 |
| 1.25 times, and at least 600 | 12 to 16 | 23 | 1,095 |
| Short frames 0.1 s apart on a loaded link (the commit "Try coalescing short frames") | 22 to 24 | 36 to 38 | 1,590 |
| That with 2 times | 14 to 17 | 24 to 26 | 1,494 |

Neither was kept. The tighter bound slows the start of every contact by a quarter. Coalescing lets more bytes into the same window of frames, and it delays every message by up to 0.1 s.
At 300 ms the window of frames decides, and one round trip of this traffic already takes 14 s at 2 kbps. With 10 messages a second the queue is 7 to 9 s, within the target.

With `two_camps.py swing`, the slowest urgent message takes 25 s in a fall of 120 s, and 44 s in one of 200 s. The window does not matter: 4da27b69 and adc11181, run side by side, differ by under 1 s.
The longer fall's extra 19 s are not traced. A contact's first message takes 4.5 to 6.8 s with either.

## The window

At 10 Mbit/s and 600 ms a sender used 70 of the 80 frames a second that a window of 96 allows, so the window was the limit. The other 31 frame numbers were a reserve for probes in an outage,
which a broadband link hardly needs, since it is dialled anew. Such a link was given a window of 116 (c15956f3 and 372cfd0b). In the simulator, with 100,000 texts of 17 bytes, 1% loss and the ramp included, seeds 1 to 3
rose from 3,746, 3,740 and 3,745 messages a second to 4,569, 4,340 and 4,575. The cost is a pause of 36 s or more between probes, where it was 4 s, once a full window is unanswered.
Real processes, alternately, stored 4,529, 4,326 and 4,559 a second at 21e66908, and 4,924, 5,193 and 5,483 at 104cf350.
The first version widened the window for short frames too, and the test of a swinging rate then had a queue of over 30 s. So only frames that were over half full got it.

**That was first reverted,** because the first message of a contact then took 38 s in one run of `two_camps.py contact`, against 1.2 to 1.4 s before. The probes of an outage use up the frame numbers too.
A fast link already ended its session at that point, but the failure was noticed only when the next frame was due, after the pause: 4 s before the change and 36 s with it.
The session now ends without that pause, and the window is 116 again. The test of a link's return had three lengths of outage, which all missed the pause. It now has one every 20 s up to 300 s.

## Disk writes

Each frame of a broadband link had its own commit: 7.8 GB a day at 17 messages a second. With at most four commits a second it is 2.9. Frames are still processed when they
arrive, so that their timing reports stay exact, and only the commit waits.

## Exchanged devices

A handshake proves the peer, not the link. Putting the link's name in the prologue would have broken links whose ends have different names, and the failing
dials would themselves exceed a small allowance. Following the path automatically is unsafe, since neither end knows which is wrong. So both links are suspended and named in the status.
In the case that found this, the metered modem then carried 1,171 of its 12,000 bytes. Each start still costs one short session on the wrong path.

## What stands in the way

1. **A hub's CPU time.** The pause only makes the quadratic review rarer. Scoping tree changes to their link is not enough, since `Action::Review` and `Action::RaiseEnd` from one session also
   review the log for all peers. They need to carry their link, and to review only that channel and the log's suppliers. That changes the timing of deferred names, so it needs the fuzzer.
2. **The first delivery after a restart** takes seven round trips: handshake, `Hello` and roots, graft, names, requests, and two hops of data.
3. **The window** of 116 frames allows about 6,500 messages a second at 600 ms, and the ramp takes 4 round trips. More needs frame numbers of two bytes.
4. **What is in flight when a rate falls** has to drain: 24 s under live traffic, and up to the modem's whole buffer under a bulk transfer.
5. Exchanged devices of links to *different* peers are detected, but have no test. A device that is exchanged with a net's is not detected.
6. **A limited Matrix sync** decodes the latest events of each room before it answers, long texts too. Each sync also scanned the whole backlog for replaced previews, which an index now finds; that gain is not measured by itself.
7. **Showing a backlog** is limited by the text model on processors without AVX-512 VNNI; see above.
