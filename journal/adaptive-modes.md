# Adaptive modes

Times are seconds. [net.md](../docs/protocol/net.md#modes) has the resulting rules.

## Problem

HF changes by 10 to 20 dB between night and day, and a net ran all day at the night's rate. A frame-level model gave a p99 of 46 at 7.5 dB above the night, against 75 with a fixed mode.
In that model, the fastest mode whose threshold the weakest receiver meets failed at night, since it chose rates below the load.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Which modes? | The configured rate and faster ones. No rule can then fall below the load, and every station knows where to meet | Slower ones too: a net that hears nothing would have to scan. An operator can lower the base mode instead |
| What is measured? | The delivery of the coordinator's frames at each station, and that station's missed turns | The signal-to-noise ratio (SNR): KISS does not report it, so the link model does not tell it to nodes either |
| How is a faster mode tried? | Padded frames in a pause, which risk no data | A trial cycle: a Mercury station that cannot decode it misses the plan that ends it |
| How many modes at once? | One in a cycle | One for each sender: peers could not repair each other, and Mercury would change modes in every slot |
| Hidden stations? | The base mode, since no probe covers a relay's path | |
| Mercury's control port? | Its own connection, so frames still pass without it | |

## Results

From the simulator, on the acceptance preset `nets` with the modes and ratios of `nets-modes`. A cell is the p99 and the worst server's. Every run kept all promises and refused nothing.
**The target of 50 by day is missed at the preset's load, and the kept version was not run at that load.** The night's target, no worse than a fixed mode, is shown only at a third of it.

| Version, servers, messages/s | Seed | Fixed mode, night | Night | Day |
|---|---|---|---|---|
| Kept, 100, 1.67 | 502 | 58; 157 | 59; 385 | 45; 69 |
| | 503 | 60; 123 | 60; 114 | 47; 63 |
| | 504 | 58; 190 | 56; 101 | 44; 60 |
| Before the [last two changes](#the-night) and repair over GF(256), 300, 5 | 501 | 107; 675 | 121; 3,133 | 67; 313 |
| | 502 | | | 65; 514 |
| | 503 | | | 62; 269 |

## What each change gained

The day, 300 servers, seed 1. The fixed mode has a p99 of 102 there.

| Version | p50; p99; worst server |
|---|---|
| First: the base mode after 60 s of one station's silence, or as soon as a station has a relay or another parent than the coordinator | 20; 75; 657 |
| Both only after 150 s, and any parent. A series fails by the share of the stations that fail it | 19; 61; 513 |
| That with margins of 1.15 and 1.05 in place of 1.1 and 0.85: rejected | 20; 64; 845 |

The second version lost at night, with 109 and a worst server of 1,145. A net passed one of many probes by chance, entered a mode in which one station received 40% of the frames, and stayed for minutes:
that station lost its plans, and so could not vote. The SNR drifts by 1.5 dB, and delivery falls from 90% to 10% within 3 dB.

The next table is from 16 of those nets, each simulated alone with one server in place of the federation. A cell is the mean of their p99s, and of their worst servers'. It is one seed, and the second figure is noisy.

| Rule | Day | Night |
|---|---|---|
| Fixed mode | | 64; 121 |
| One probe | 33; 45 | 78; 165 |
| Two probes | 35; 68 | 66; 117 |
| One probe, and a step down at 45% of missed turns | 44; 57 | 65; 117 |
| Both | 47; 72 | 66; 119 |
| One probe, 60% of missed turns, and 120 s without probes after a step down in place of 300 | 37; 66 | 64; 116 |
| That with two probes: kept | 34; 44 | Not run |

### The night

Seed 501 still lost at night. In the traced run, a net stayed in a mode with 50% delivery. All three bad runs of that net had three more joins, apparently of children that took the standby as their parent. A second parent transmits all traffic again, which the base mode cannot carry.

| Version | The worst nets of seed 501 alone, four seeds each | 300 servers |
|---|---|---|
| A step down below 0.85 times the break-even delivery | 114; 185, against 61; 92 with a fixed mode | 121; 3,133 |
| Below 1.05 times | 65; 90. The day is unchanged | 141; 1,146 |
| That with a step up from 1.3 times and rarer probes: rejected | 66; 95. The day has 45 in place of 34 | |
| Below 1.05 times, and no child suspects its parent in a faster mode or for 240 s after it: kept | 61; 92, against 59; 85. These are five nets, with repair over GF(256) | Not run |

The second row shows that single nets can miss what the federation shows. The last change has no test of its own. On the new seeds 601 to 603 with 300 servers, the night's mean p99 is then 106 against 110 with a fixed mode, and the day's is 75.

### Idle nets

The fuzzer found two costs on idle nets, with up to 36% of the channel. A probe makes every station report for several cycles, so such cycles now have their own limit.
And a faster mode with a longer preamble kept the base mode's intervals. A test found that a station with other modes ended each series before its backoff was set.

## Sudden changes

The tests in `nets/modes.rs` have five stations. The figures are the delay of the affected station's message.

| Event | With detection | Without |
|---|---|---|
| The ratio falls by 26 dB at all stations of a busy net; at one | 45; 99 | 130; 226 |
| The same on an idle net | 84; 84 | 840; 879 |
| A station that receives only the base mode returns with an empty disk | 56 to 388 | 108 to 602 |
| The coordinator is off for 30 s | 80 | 95 |

An idle net without detection notices a drop only by a late heartbeat. These figures, and 300 passing seeds of `sim fuzz --nets --modes`, are from before the last two changes.

## Mercury

`MODE` was checked against `docs/TNC.md`, `tcp_interfaces.c` and `modem.c` of Mercury 81e98cc7. It answers `OK`, `BUSY` during an ARQ session, or `WRONG`, and the control port takes one client.

Three real servers ran on three real Mercury modems with the first version, by `run_net.py --profile mercury-datac3 --faster-profiles mercury-datac1 --stations 3 --hidden-share 0 --start-s 240 --idle-s 1 --chat-s 300 --interval-s 4 --seed 501`.
All modems changed to DATAC1 for a probe after 229 s, and for good after 280 s, within 0.3 s of each other. All 160 deliveries arrived, with a p50 of 15 and at most 31, and no transmission collided.

The rig's channel is clean, so no real modem has met a failing probe or a falling ratio. No modem with detection has a driver, and the modes of MIL-STD-188-110 exist only in the simulator.
Their thresholds are from a transcription of the standard's table, and the presets' ratios are assumed.

## What stands in the way

- **The top mode.** A net of 1,200 bps can only double its rate, and its preambles and latency stay. With 300 servers, the five-minute windows without an incident have a p99 of 48 to 56. Propagation is 40% of the mean delay, and the limit is 22.
- **The climb.** Each step takes two probes and their votes. The first ten minutes of traffic have a p99 of 69 to 86.
- **The edge of a mode.** Delivery shows no margin until it fails, so a net learns of a falling ratio from losses. A reported SNR would warn earlier.
- Admission and routing still count the base mode's rate. Capacity in a faster mode was not measured, and `thicket plan` ignores modes.
