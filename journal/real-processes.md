# Real processes: the emulator, the cluster and several hosts

The simulator shares the protocol with the daemon, but not its threads, clocks, sockets, SQLite or HTTP API. The problem
was to run the same scenarios on those, and to judge them with the same checker, without test equipment that invents
violations or hides them. Options marked *not built* were rejected by reasoning, not by measurement.

## Decisions

**Emulator sockets.** A socket for each link direction (not built) needs 89,700 descriptors for a 300-node full mesh;
the limit was 20,000. A link header in each datagram (not built) would exclude unmodified programs. One proxy socket for
each node, with the sender identified by its source address, needs 300.

**Offer times** are the kernel's receive timestamps. With the time of the read, a stalled emulator would see paced frames
as a burst and report a budget violation. A test stalls it for 1 s and expects lag instead.

**Ports.** A restarted node must get its port back, so port 0 is unusable, and "bind, close, pass the number" is a race.
Each cluster holds the neighbouring UDP port as a lock. The first version took 20000 to 32767 as "below the ephemeral
range". That guess was wrong: some virtual machines use 16384 to 32767. The range is now read from the kernel.

**Cleanup.** A node that watches a pipe (not built) cannot exit while it is under SIGSTOP. `PR_SET_PDEATHSIG` with SIGKILL
covers that, and a test kills the launcher while a node is paused.

**Deliveries** are read through the event stream, not from the trace, so they include text decoding and cursors. A
snapshot saves the client's cursor with the disk, and a restore resumes from it.

**Several hosts.** A central emulator (not built) is exact, but its host cannot fail. Emulating at the sender (not built)
loses frames in flight with that host. So the sender's host meters an offer and the receiver's host emulates it. The
cost is that the wait for a sender's shared modem is underestimated.

A replacement becomes `kill_node` from the last record and `wipe_node` at the restart. A wipe at the last record would
restart the crossing counts while the host was still sending. Lost records get placeholders only inside an outage; a
test removes a healthy host's `ack`, `deliver` and `arrive` records in turn, and each is still a violation.

## Bugs that the simulator had not shown

- **Split trees never merged.** A 6-node ring with overlapping faults left messages undelivered in 7 of 7 real runs and in
  0 of 200 simulated seeds. A relay passed a `Confirm` on only if its time equalled `now`. The simulator handles a
  datagram and commits at one instant; the daemon reads the clock again. That scenario is now a test.
- **The operator's monitor panicked** at 1,748 s of the first 50-node run with faults. Commit 50a1986, for a crash after
  recovery from a full disk, had landed meanwhile, and the next run did not panic.

## Measurements

Commit c4da4ae, seed 1, one run each, on a 32-core AMD EPYC virtual machine with a load average of 25 to 60. The scenarios
and a second checker came from an independent tool. A first set of runs was lost when other work filled the disk.

| Run | Real p50 / p99 | Simulator | Largest memory | Emulator lag p99 / max | Violations |
| --- | --- | --- | --- | --- | --- |
| 300 nodes, 1 message/s, 1,200 s, real time | 15.1 / 36.2 s | 15.3 / 35.9 s | 7.6 MB | 1.8 / 27 ms | None |
| 50 nodes, 85 faults, 1 message/s, time scale 5 | 12.8 / 767 s | 12.5 / 795 s | 6.0 MB | 7.1 / 142 ms | One, disputed |
| 80 nodes on 10 hosts, 2 messages/s, time scale 4 | 14.6 / 250 s | Not run | 5.5 MB | 8.2 / 82 ms | None |
| 1,000 nodes on 8 cores, 17 messages/s, real time | 24.9 s / undelivered | See below | 18.0 MB | 1.5 / 35 ms | Undelivered |
| 300 nodes, 44,850 links, 5 messages/s, real time | 54.4 s / undelivered | Not run | 7.7 MB | 3.7 / 59 ms | Undelivered |

- **The disputed violation.** A node offered a message at 1,357.8 s and was wiped at 1,360.0 s. The frame arrived at
  1,360.4 s, and the node later fetched the message back over the same link. The independent checker dates a crossing by
  its arrival and reports two after the wipe. Ours dates it by its offer and reports nothing.
- **Ten hosts** were network namespaces on one machine. One was killed and lost 30 kB of its log, one was partitioned for
  180 s, and one was replaced by an empty one 20 s after its log was copied. The merge derived exactly those failures, and
  inserted 49 replies, 34 arrivals and 24 offers. SIGKILL keeps the page cache, so this did not test fsync.
- **The last two runs** looked for limits of the equipment, with sends 200 s and 120 s after a cold start and a drain of
  150 s and 200 s. They ended with 4,748 of 91,702 and 286 of 13,185 deliveries missing. At 412 s the simulator had made
  88,034 deliveries and the 1,000 processes 87,952, so the cause is in the protocol. It was not diagnosed.
- **Launch time is the first limit.** Starting 1,000 processes took 36 s on 6 contended cores, during which no action or
  fault is applied. The report now gives the launch duration.
- **CPU.** The busiest of 300 nodes used 0.49% of a core over the run and 1.27% in its busiest minute, tracing included.

## 1,000 processes

Commit 9723eae, `peak` with 1,000 nodes, seed 12, sends from 600 s to 1,500 s, real time, on AMD EPYC virtual machines.
Both checkers found no violation in either run, and all 1,325,241 deliveries were made. The earlier "undelivered" run had
ended at 412 s, inside the cold start, which takes a 100 bps camp about 1,100 s at this size (`scale.md`).

| Hosts | p50 / p99 | Emulator lag p99 | Client lag p99 | Largest memory |
| --- | --- | --- | --- | --- |
| The simulator | 19.2 / 46.2 s | | | |
| One with 8 cores | 22.6 / 52.7 s | 207 ms | 1,866 ms | 20.8 MB |
| Six with 4 cores each | 19.2 / 45.6 s | 2.6 ms | 3.5 ms | 20.5 MB |

The guess that 8 cores suffice came from the short run, and was wrong: the load average passed 200, and the report warned
of it. The six hosts were about 40% busy, so the run needs about 10 cores, much of that in the kernel.

## Nets, run-time rooms and fades

The scenarios (seed 201) and the second checker came from the independent tool. Each ran once, in real time, on a 32-core AMD EPYC virtual machine
that other work kept at a load average of 60 to 290. Neither checker found a violation, and nothing was refused. Times are in seconds.

| Run | Build | Real p50 / p99 | Simulator | Largest memory | Writes a day: median, busiest | Emulator lag p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `nets`, 300 servers, 4,200 s | A | 31.5 / 119.9 | 31.7 / 119.2 | 27.8 MB | 0.32, 1.92 GB | 4.1 ms |
| `new-rooms`, 300 servers, 4,200 s | A | 13.7 / 49.3 | 13.7 / 47.5 | 24.3 MB | 0.78, 1.94 GB | 4.4 ms |
| `long-fades`, 60 servers, 4,200 s | A | 19.4 / 197 | 17.5 to 18.8 / 176 to 209 | 23.2 MB | 1.09, 2.69 GB | 3.9 ms |
| `nets`, traced, with databases in memory | B | 31.7 / 115.5 | 31.7 / 119.6 | 27.9 MB | | 3.5 ms |
| `new-rooms`, traced, with databases in memory | B | 13.7 / 46.7 | 13.7 / 47.3 | 24.5 MB | | 3.2 ms |
| `peak`, 300 servers, 1,900 s | e3b9258 | 13.3 / 35.3 | 13.3 / 35.6 | 23.6 MB | 0.70, 1.72 GB | 3.8 ms |

Build A is main just before 3002439. Build B is adb7734 with the changes of 2586de2 and da9926f. The second checker saw crossings and budgets
only in the traced runs.

- **`long-fades`** has six link seeds of one scenario in the simulator. The real p99 is within their range, and the real p50 is 3% above it.
- **Writes** are `write_bytes` in `/proc/PID/io`, over the period with traffic, on ext4. Six servers of `long-fades` exceed the 2 GB that was set for `peak`.
- **CPU.** The busiest server used 1.4 to 1.9% of a core over each run, so it misses the target of 1%.
- **Priority.** `nice -n -10` did nothing for a cluster in a session of its own, because the kernel's autogroups share the cores by session. The group's
  own priority was raised three minutes into the first runs, before any traffic.

## Power cuts on four machines

Build B ran `new-rooms` (seed 202, 300 servers, sends from 300 s to 1,000 s) on four 4-core AMD EPYC virtual machines, at a time scale of 2. One machine lost power
at 501 s and all four at 821 s, for 34 s each time. Unsynced writes to the servers' disks were dropped. The clients' logs were on a disk that kept them,
so the last acknowledgements could be checked.

All 3,236 acknowledged messages were delivered, 301,394 deliveries in all, and neither checker found a violation, crossings and budgets included.
After the second cut, no server reported a damaged or rolled-back disk.

| | p50 / p99 / maximum |
| --- | --- |
| Real processes | 25.1 / 585 / 1,325 s |
| The simulator, with such cuts at 480 s and 750 s | 25.4 / 660 / 1,352 s |

That is far slower than `blackout` alone, and was not diagnosed. The emulator's lag had a p99 of 14 ms. The clients' was 1.4 s, so the report warned of overload;
the likely cause is the 2.9 s that each relaunch took.

## The planner's byte estimates

The example federation with 1,200 bps to Jérémie, seed 201. The table has the estimate's error at the four metered senders.

| Build | Busy hour | Each idle hour | Mean of five idle hours |
| --- | --- | --- | --- |
| A, in real time | +6%, -2%, +3%, +4% | 0%, 0%, +25%, +26% | |
| c901d35, at time scales of 10 and 40 | +5%, 0%, +4%, +4% | 17 of 20 within 15%; -24% to +22% | -2%, -1%, +4%, -6% |

An idle hour is now about 550 bytes, or 15 frames, so three frames more or fewer are 20%.

## 2,500 servers under faults

**The question,** written before the run: do 2,500 real servers keep every promise on `mixed-faults` while one machine loses power, and do their latencies agree with the simulator's?
If they agree, the simulator's figures for later commits stand for real servers too. The run also gives the daemon's memory and CPU time with scoped logs, which start at 1,500 servers and have run only in the simulator.

One machine cannot answer it: 3,000 servers starved on 80 cores. At 8 cores for 200 servers, 13 machines are the fewest. The commands were first tried with 100 servers on two hosts of one machine, and with one host of the 13.

**Both answers are yes.** Commit 21e66908 ran `mixed-faults --nodes 2500 --seed 501` once, in real time, on 13 AMD EPYC virtual machines of 8 cores. Beyond the scenario's own faults, one machine with 192 servers lost power
at 3,009 s, with its unsynced writes, and was back 66 s later. The run ended when everything was delivered. The simulator ran the same commit and scenario, with those servers killed from 3,000 to 3,066 s.

| Seconds until shown | Real servers | Simulator | Limit | Target |
|---|---|---|---|---|
| All deliveries: p50; p99 | 11.8; 1,335 | 11.3; 1,325 | 6.6; 1,087 | |
| Bystanders: p50; p99 | 10.7; 75.7 | 10.2; 74.6 | 6.3; 17.2 | 120 |
| Worst server as a bystander | 2,241 | 2,480 | 199 | 600 |
| Longest catch-up | 2,276 | 2,427 | | 1,800 |
| Median message: half of its servers; 90%; the last | 10.9; 32.2; 340 | 10.4; 31.5; 373 | 6.2; 10.5; 18.3 | |
| Slowest 1% of messages: the same | 413; 1,538; 2,570 | 527; 1,570; 2,561 | 146; 1,149; 1,358 | |
| Sends: saved; refused; failed at a stopped server | 85,217; 0; 4,656 | 85,221; 0; 4,652 | | |
| Deliveries, all of those that were due | 8,076,835 | 8,076,861 | | |

The merge found no violation, crossings and budgets included. Neither did the independent checker, which was given the clients' history and not the frames. No server logged an error.

| Share of a real server's time | Median | 90% of servers | Busiest |
|---|---|---|---|
| Sending, on its busiest transmitter | 13.7% | 71.2% | 96.8% |
| Computing | 0.7% | 2.6% | 9.0%, and 33% in its busiest minute |
| Waiting for a core | 0.6% | 2.9% | 15.7% |
| On disk | 0.1% | 0.7% | 4.5% |

- **The last were last because of their links, and not their machines.** The three worst bystanders are among the simulator's five worst. Four of the five worst are on nets of 100 to 300 bps that are 78 to 88% busy.
- **The worst bystander's figure is mostly its own later outage.** The three that were traced all switch off later. A few messages that were sent just after other camps had switched off took over two minutes,
  missed the switch-off, and then waited for 20 minutes. So a delay of 130 s counts as 1,300 s or more.
- **Memory missed its target of 32 MB:** the median server had 65 MB and the largest 148 MB. It had 50 MB at its start, from three copies of the roster, a `Room` for each room of the federation, and what the roster's parser
  had freed. Those were removed afterwards; see [full-links.md](full-links.md).
- **The machines** were 22 to 35% busy, so 8 cores would do for about 400 servers. Other tenants took 2 to 18% of their time on average, and up to 64% for half a minute. The emulator's lag had a p99 of 54 ms, and the clients' 218 ms.
- **The logs** were 102 to 151 MB a machine. Merging them took 4 minutes on one core.

## 2,500 servers with two holders for each message

**The question,** written before the run: the first run preceded the rule of two holders, the present freshness and catch-up on nets, and the fixes of memory. Do 2,500 real servers with those still deliver everything through a power loss,
and is the median daemon within 32 MB under load? Only an idle daemon has been measured since, and the simulator cannot give a daemon's memory. One machine cannot run that many in real time. The first run's machines were at most 35% busy, so this one has 10 instead of 13.

**Everything was delivered, and memory misses its target.** Commit 4aee7964 ran `mixed-faults --nodes 2500 --seed 601` once, in real time. A machine with 250 servers lost power at 3,154 s, with its unsynced writes, and was back 81 s later.
Of 89,909 sends, 85,754 were saved, none was refused, and the others failed at stopped servers. All 8,146,453 deliveries had happened by 4,936 s.
The longest catch-up took 2,057 s. The independent checker, which was given the clients' history and not the frames, found no violation.

| Seconds until shown | All | Limit | Bystanders | Limit |
|---|---|---|---|---|
| p50; p99 | 11.2; 1,321 | 6.7; 1,071 | 10.1; 73.3 | 6.4; 17.4 |
| Worst server's p99 | 3,040 | 1,769 | 2,300 | 219 |
| Median message: half of its servers; 90%; the last | 10.6; 30.6; 385 | 6.3; 10.6; 18.6 | 9.6; 18.8; 36.2 | 6.0; 8.5; 11.5 |
| Slowest 1% of messages: the same | 359; 1,459; 2,415 | 68; 1,115; 1,365 | 78; 146; 676 | 16.9; 22.4; 106 |

The median server sent for 15% of the time, computed for 0.8%, waited for a core for 0.8% and was on disk for 0.1%. The five worst bystanders are on nets of 150 to 1,200 bps, and the worst is the simulator's too.

- **Memory** fell from 65 to 44 MB at the median server, against a target of 32. An idle daemon has 27 MB, and the rest was not broken down.
- **The merge first reported one repeated transmission on a net. That was the checker's mistake.** A station that was to be killed at 2,700 s sent a frame at 2,700.14 s, and the same message again after its restart, which is allowed.
  The checker counted a start from the beginning of the fault, and so put both frames in one start. It now counts from the fault's end, and a merge of the same logs with only that change finds no violation.
- **Ten machines were slightly too few.** They were 39 to 57% busy on average, and the clients' lag had a p99 of 5.6 s, so the report warns of overload. The emulator's was 59 ms.
