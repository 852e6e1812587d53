# Where the time goes at the full size

All figures are from the simulator, in one run of the acceptance generator's `mixed-faults --nodes 2500`, with seed 501 unless stated. There are 3,709 links, 132 nets and 25 messages/s for an hour.
A quarter of the camps and eight hubs are off for 20 minutes, a tenth of the servers then lose power for a minute, and some lose their disks. `thicket sim run` prints these tables.

[real-processes.md](real-processes.md#2500-servers-under-faults) has the same table for 2,500 real servers, which agree with the simulator.

## The release, at be638268 and on seed 601

Of 89,909 sends, 86,004 were saved, 3,905 failed at servers that were off, and none was refused. Neither checker found a violation. The seed is new, so the figures do not isolate any change.

| Seconds until shown | All | Limit | Bystanders | Limit | Target |
|---|---|---|---|---|---|
| Delivery, p50 | 10.8 | 6.7 | 9.8 | 6.3 | |
| Delivery, p99 | 1,302 | 1,071 | 64 | 17.3 | 120 |
| Worst server's p99 | 2,786 | 1,762 | **2,121** | 218 | 600 |
| Median message: half of its servers; 90%; the last | 10.1; 25.5; 321 | 6.2; 10.4; 17.6 | 9.3; 17.7; 32.4 | 5.9; 8.5; 11.5 | |
| Slowest 1% of messages: the same | 295; 1,443; 2,229 | 66; 1,115; 1,364 | 73; 129; 624 | 16.8; 22.0; 106 | |

The longest catch-up is **1,845 s**, against a target of 1,800.

| Share of a delivery's time | First 90% of a message's servers | Last 10% |
|---|---|---|
| Mean | 28.0 s | 440.1 s |
| Propagation; sending | 27%; 6% | 2%; 1% |
| Waiting in a queue or for a route | 31% | 37% |
| Waiting for a resend; for the origin's earlier messages | 2%; 6% | 1%; 11% |
| Waiting for a fault to end | 29% | 49% |

The median server's busiest transmitter sends for 13% of the time. Three of the five worst bystanders are on nets that are 66 to 93% busy, and two are behind links of 100 bps.
Eight of the ten costliest hops of the slowest 1% are on nets that are 84 to 94% busy. [net-tails.md](net-tails.md) has what stands in the way.

## With the catch-up on nets and the changes to full links, at 104cf350

Of 89,873 sends, 85,353 were saved, 4,520 failed at servers that were off, and none was refused. Neither checker found a violation. One message was lost with its origin's disk before it had left,
which accounts for 24 of 8,088,038 deliveries. **The changes were not measured separately** at this size; [net-catch-up.md](net-catch-up.md) and [full-links.md](full-links.md) have smaller runs.

| Seconds until shown | All | Limit | Bystanders | Limit | Before | Target |
|---|---|---|---|---|---|---|
| Delivery, p50 | 10.5 | 6.6 | 9.6 | 6.3 | 10.3 | |
| Delivery, p99 | 1,310 | 1,087 | 63 | 17.2 | 71 | 120 |
| Worst server's p99 | 3,009 | 1,451 | **2,379** | 196 | 2,329 | 600 |
| Median message: half of its servers; 90%; the last | 9.7; 26.2; 276 | 6.2; 10.4; 17.5 | 8.8; 17.0; 32.3 | 5.8; 8.3; 11.3 | 9.4; 18.5; 35.0 | |
| Slowest 1% of messages: the same | 421; 1,472; 2,136 | 139; 1,148; 1,358 | 66; 122; 539 | 16.5; 21.1; 99.8 | 69; 148; 654 | |

The longest catch-up fell from 2,345 s to **1,883 s**, against a target of 1,800.

| Share of a delivery's time | First 90% of a message's servers | Last 10% | Main cause for the last 10% |
|---|---|---|---|
| Mean | 29.4 s | 442.8 s | |
| Propagation | 25% | 2% | 16% |
| Sending | 6% | 1% | 0% |
| Waiting in a queue or for a route | 32% | 37% | 45% |
| Waiting for a resend | 2% | 1% | 4% |
| Waiting for the origin's earlier messages | 6% | 10% | 11% |
| Waiting for a fault to end | 30% | 49% | 24% |

A server's busiest transmitter sends for 12% of the time at the median server, and 71% at the 90th percentile.

| Why the last were last | Where | Area |
|---|---|---|
| The five worst bystanders have a p99 of 1,532 to 2,379 s, against limits of 17 to 23 | Four are on nets of 100 to 1,200 bps that are 78 to 92% busy, and one is behind a link of 100 bps. On real servers, such a figure came from a few messages that took over two minutes and so missed the camp's own switch-off | Nets: the first minutes after a neighbour stops |
| The slowest 1% of all deliveries take 1,513 s: outage 872, queueing 575, order 49 | Eight of the ten costliest hops are on nets that are about 90% busy | Nets: the share of the airtime that carries data |
| The slowest 1% of bystanders take 153 s: queueing 84, order 35 | Nine of the ten costliest hops are links, five of them of 150 or 300 bps | Links: capacity |

## With scoped logs and announced cycles, at f4e0e164

Of 89,873 sends, 85,353 were saved, 4,520 failed at servers that were off, and none was refused. All 8,088,038 deliveries happened, and neither checker found a violation.
The limit now has turns on nets and queues into thin cuts. Scope, the nets' changes and durability all came since the first run, and **their gains were not measured separately** at this size.

| Seconds until shown | All | Limit | Bystanders | Limit | Before | Target |
|---|---|---|---|---|---|---|
| Delivery, p50 | 11.2 | 6.6 | 10.3 | 6.3 | 10.7 | |
| Delivery, p99 | 1,333 | 1,087 | 71 | 17.2 | 165 | 120 |
| Worst server's p99 | 3,401 | 1,451 | **2,329** | 196 | 7,902 | 600 |
| Median message: half of its servers; 90%; the last | 10.4; 28.7; 336 | 6.2; 10.4; 17.5 | 9.4; 18.5; 35.0 | 5.8; 8.3; 11.3 | 10.0; 22.1; 48.3 | |
| Slowest 1% of messages: the same | 430; 1,607; 2,465 | 139; 1,148; 1,358 | 69; 148; 654 | 16.5; 21.1; 99.8 | 163; 818; 1,843 | |

The longest catch-up is **2,345 s**, against a target of 1,800.

| Share of a delivery's time | First 90% of a message's servers | Last 10% | Main cause for the last 10% |
|---|---|---|---|
| Mean | 30.7 s | 460.0 s | |
| Propagation | 25% | 2% | 17% |
| Sending | 6% | 1% | 0% |
| Waiting in a queue or for a route | 33% | 40% | 46% |
| Waiting for a resend | 2% | 1% | 4% |
| Waiting for the origin's earlier messages | 6% | 12% | 12% |
| Waiting for a fault to end | 28% | 45% | 22% |

Computing and disk writes take no simulated time. A server's busiest transmitter sends for 13% of the time at the median server, and 73% at the 90th percentile.

| Why the last were last | Where | Area |
|---|---|---|
| The five worst bystanders have a p99 of 1,386 to 2,329 s, against limits of 17 to 26 | Four are on nets of 100 to 1,200 bps that are 76 to 92% busy. One is behind a link of 600 bps | Nets: catch-up |
| The slowest 1% of all deliveries take 1,581 s: outage 823, queueing 657, order 81 | Six of the ten costliest hops are on nets that are about 90% busy | Nets: catch-up |
| The slowest 1% of bystanders take 181 s: queueing 95, order 50 | Nine of the ten costliest hops are links. The second has 32,000 bps and is 3% busy, so it waits for something other than airtime, which is not traced | Links: capacity |

The run needed 10.2 GB and 6,036 s of CPU time. It shared the machine, so its 29 minutes say nothing.

## The first run, at 6822d618

Every checked promise was kept; the healthy-path bound does not apply with nets. Of 89,873 sends, 85,352 were saved, 4,520 failed at servers that were off, and **one was refused**.
24 of 8,088,036 deliveries never happened, which the checker attributes to an origin's lost disk. The last delivery came about 6,000 s after the last send.

### How long it took

The limit is a model with the run's own messages and faults: flooding over every working link with ideal resends, and then a queue at each receiver. It omits queues at other cuts and turns on nets,
so it is too low on nets. A bystander is a delivery whose origin and receiver were neither in an outage nor catching up.

| Seconds until shown | All | Limit | Bystanders | Limit | Target |
|---|---|---|---|---|---|
| Delivery, p50 | 12.0 | 6.5 | 10.7 | 6.2 | |
| Delivery, p99 | 1,599 | 1,084 | **165** | 14.6 | 120 |
| Worst server's p99 | 8,118 | 1,453 | **7,902** | 54.4 | 600 |
| Median message: half of its servers; 90%; the last | 11.3; 48.6; 814 | 6.0; 9.7; 16.2 | 10.0; 22.1; 48.3 | 5.7; 7.9; 10.4 | |
| Slowest 1% of messages: the same | 1,438; 2,908; 4,224 | 138; 1,149; 1,354 | 163; 818; 1,843 | 13.3; 16.2; 21.9 | |

The typical delivery is within twice the limit. The bystanders' p99 is 11 times the limit, and the worst server's 145 times.

### What the time was spent on

Computing and disk writes take no simulated time. Real servers were not run at this size in this configuration.

| Share of a delivery's time | First 90% of a message's servers | Last 10% | Main cause for the last 10% |
|---|---|---|---|
| Mean | 37.3 s | 638.6 s | |
| Propagation | 21% | 1% | 10% |
| Sending | 5% | 1% | 0% |
| Waiting in a queue or for a route | 38% | 43% | 50% |
| Waiting for a resend | 3% | 1% | 4% |
| Waiting for the origin's earlier messages | 9% | 21% | 18% |
| Waiting for a fault to end | 24% | 32% | 18% |

A server's busiest transmitter sends for 20% of the time at the median server, 77% at the 90th percentile and 99.6% at the busiest. Otherwise servers wait for frames.
On links, text is 11.6% of the wire bits, message headers 5.9%, frame headers and modem overhead 55.3%, parity 15.4% and control 7.0%.

### Why the last were last

They waited in queues. A fault had affected an end of 59% of the deliveries to the last 10%, but waiting for the fault's end was the main cause of only 18%.

| Group | Mean seconds | Where | Area |
|---|---|---|---|
| The five worst servers as bystanders | p99 of 6,036 to 7,902, against limits of 15 to 17 | All are on nets of 100 or 150 bps, which are 81 to 85% busy and are fed from another net | Nets |
| Slowest 1% of all deliveries | 2,264: queueing 1,126, outage 571, order 527 | Nine of the ten costliest hops are on nets of 1,200 bps, about 90% busy, where a returning station's backlog queues for about 1,250 s | Nets: catch-up |
| Slowest 1% of bystanders | 603: queueing 287, order 245, outage 34 | Eight of the ten costliest hops are links of 100 to 1,200 bps. Three are over 90% busy, and three waited for an outage of 250 to 600 s that a detour might avoid | Links: capacity and detours |

The last row leaves out only the ends that were stopped, partitioned or catching up themselves, so it includes camps that a stopped relay cut off. No single hop has over 2% of either tail.

The scenario overloads some camps even without faults: 384 cuts are over 80% full, and the fullest needs 382 bps and has 156. That count takes a daily budget as a steady rate, so it includes metered terminals that an hour does not exhaust.

### The simulator's own time

On a quiet 32-core AMD EPYC virtual machine the run took 470 s and 17.6 GB for 10,190 simulated seconds, with 6,639 s of CPU time. The limit on 32 cores is therefore 207 s, and 14 cores were busy on average.
[parallel-simulator.md](parallel-simulator.md#what-stands-in-the-way) has what stands in the way.
