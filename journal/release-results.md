# Release 0.4.0 against earlier versions

Simulator, 300 servers, in seconds. Each cell lists seeds 601 to 603, or the first of them, on which nothing was tuned. 0.4.0 is be638268. No run broke a promise.
The baseline 1351c70 ran only the three scenarios that have a figure. [performance.md](../docs/performance.md) has the other scenarios, and flooding and Plumtree.

| Scenario | Figure | 1351c70 | 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| `mixed` | p99 |  | 65 / 66 / 69 | 50 / 48 / 54 |
|  | Worst server |  | 177 / 197 / 177 | 137 / 148 / 158 |
| `mixed-faults` | Bystanders' p99 |  | 341 / 113 / 148 | 97 / 87 / 96 |
|  | Worst bystander |  | 3,080 / 7,808 / 2,835 | 709 / 499 / 1,196 |
|  | Longest catch-up |  | 3,916 / 8,542 / 3,799 | 1,953 / 1,870 / 2,273 |
| `peak` | p99 | 41 / 42 / 40 | 38 / 38 / 35 | 37 / 37 / 36 |
|  | Worst server | 73 / 62 / 60 | 72 / 67 / 55 | 64 / 67 / 56 |
| `peak`, 10 messages/s | p99 |  | 78 / 81 / 61 | 93 / 79 / 64 |
|  | Worst server |  | 233 / 273 / 131 | 315 / 253 / 122 |
| `headquarters` | p99 |  | 47 / 51 / 46 | 48 / 46 / 42 |
|  | Worst server |  | 230 / 289 / 280 | 445 / 276 / 181 |
| `nets` | p50 |  | 35.2 / 38.2 / 37.2 | 27.7 / 29.4 / 29.9 |
|  | p99 |  | 128 / 141 / 132 | 96 / 106 / 98 |
|  | Worst server |  | 269 / 304 / 307 | 228 / 212 / 240 |
| `new-rooms` | p99 |  | 50 / 55 / 55 | 49 / 55 / 48 |
|  | Worst server |  | 184 / 236 / 600 | 222 / 227 / 247 |
| `slow-links` | p99 |  | 43 / 39 / 39 | 45 / 39 / 38 |
|  | Worst server |  | 94 / 90 / 104 | 116 / 73 / 117 |
| `metered` | p99 |  | 32 / 33 / 32 | 33 / 32 / 33 |
|  | Worst server |  | 74 / 77 / 60 | 86 / 73 / 76 |
| `long-fades` | p99 | 628 / 628 / 555 | 158 / 162 / 148 | 127 / 127 / 112 |
|  | Worst server | 2,044 / 1,889 / 1,912 | 316 / 644 / 372 | 299 / 326 / 283 |
| `relay-death` | Bystanders' p99 | 50 / 65 / 60 | 43 / 110 / 44 | 43 / 48 / 43 |
|  | Bystanders' worst window | 81 / 211 / 120 | 60 / 236 / 91 | 114 / 180 / 86 |
| `rejoin` | Bystanders' p99 |  | 38 | 37 |
|  | Worst bystander |  | 65 | 63 |
|  | Longest catch-up |  | 6,305 | 6,442 |
| `overload` | p99 |  | 74 / 77 / 72 | 78 / 82 / 83 |
|  | Worst server |  | 185 / 1,158 / 182 | 260 / 1,249 / 318 |
|  | Refused |  | 22,198 / 22,788 / 22,040 | 22,477 / 22,900 / 22,095 |

Nets and mixed links under faults gained most. Healthy private links and capacity are unchanged.

These means are over 10% worse than in 0.3.0, and none was traced: the worst server of `headquarters` (13%), of `metered` (12%) and of `overload` (20%). The first two vary more between seeds than between the releases. The last is worse on each seed, and so is `overload`'s p99, by 9%.
`blackout` has a p99 of 96 to 100 s, where wire version 7 had 76 to 88 on other seeds, and `radio` has 345 to 891 against 233 to 600. The second copies and the reports of freshness are the first suspects.

## What breaks first

Twice the rate breaks the nets first. With 1,000 servers at 20 messages/s, `mixed-faults` refuses 218 of 72,185 sends, none of them urgent, and the bystanders' p99 rises from 72 to 704 s.
The busiest nets are keyed for 97% of the time, the fullest cut needs 757 bps and has 156, and the worst servers are on nets of 100 bps. Nothing is lost. Twice the rate was not run with 2,500 servers.
With 5,000 servers at 50 messages/s, the simulator itself needs over 33 GB, three times what 2,500 need.

## Checks

| Check | Build | Result |
|---|---|---|
| Upgrades of seven running camps from 0.1.0, 0.2.0 and 0.3.0, one camp a day late | adc11181 | All 212 messages arrive in each. The day is protocol time, at a time scale of 400 |
| An independent record of clients under load and faults, on 14 real servers | Twelve runs, the last at adc11181 | No violation in 49,522 deliveries. Its author also found two leaks, a loss of files, a repeated alert and a changed field, which are fixed |
| 130 replies of the API, Matrix, the command line and the metrics, against 0.3.0 | adc11181 | No undocumented difference that breaks a program |

## Figures of wire version 7

These were not measured again. Rows marked ‡ are from commit 4e2530f, those marked † from bd03ca2, and the others from 2b2a744, on seeds 401 to 403.

### Links

| Scenario | p50 | p99 | Urgent p99 | Worst server's p99 | Refused |
|---|---|---|---|---|---|
| `peak`: regions of HF links, joined by satellite ‡ | 13.5 / 13.2 / 13.6 | 35.7 / 36.8 / 35.4 | 34.6 / 35.9 / 35.1 | 57 / 57 / 103 | 0 |
| The same with text in 25 languages | 13.3 / 13.0 / 13.2 | 34.5 / 35.4 / 33.5 | 33.9 / 34.4 / 33.0 | 53 / 61 / 52 | 0 |
| The same with 12,000 distinct user names | 13.8 / 13.4 / 13.8 | 37.0 / 37.9 / 36.6 | 35.5 / 37.2 / 35.7 | 61 / 72 / 65 | 0 |
| The same with 1,000 servers and 17 messages/s | 15.0 / 15.3 / 14.7 | 39.8 / 39.4 / 38.6 | 38.3 / 38.5 / 37.5 | 150 / 329 / 153 | 0 |
| `headquarters`: one camp sends 30% | 14.6 / 13.9 / 14.8 | 40.0 / 42.6 / 43.4 | 39.6 / 43.6 / 44.4 | 96 / 137 / 205 | 0 |
| `orders`: thin camps follow only urgent messages | 13.6 / 13.4 / 13.8 | 36.2 / 37.8 / 35.9 | 35.5 / 38.4 / 35.2 | 58 / 62 / 58 | 0 |
| `uplink`: one shared modem a camp | 11.1 / 11.8 / 11.1 | 25.5 / 27.5 / 25.7 | 25.6 / 28.2 / 26.3 | 76 / 58 / 66 | 0 |
| `metered`: the same with 2 MB a day ‡ | 11.6 / 12.5 / 11.6 | 28.2 / 30.5 / 28.9 | 26.1 / 28.4 / 27.3 | 74 / 64 / 61 | 0 |
| `any-to-any`: every camp can reach every other | 14.7 / 15.1 / 14.7 | 30.5 / 31.4 / 29.9 | 31.5 / 31.5 / 29.9 | 75 / 62 / 62 | 0 |
| `radio`: one half-duplex radio a camp, 2.5 messages/s | 44.9 / 47.6 / 45.9 | 233 / 600 / 256 | 227 / 524 / 239 | 1,266 / 4,292 / 443 | 0 |
| `slow-links`: a tenth run at a quarter of their configured rate | 13.7 / 13.4 / 13.8 | 40.1 / 39.0 / 37.1 | 37.3 / 38.0 / 35.7 | 95 / 134 / 95 | 0 |
| `bit-errors`: a fifth have a bit error rate of 0.001 | 14.7 / 14.1 / 14.5 | 54.6 / 51.4 / 50.4 | 53.6 / 51.7 / 47.5 | 260 / 278 / 554 | 0 |
| `long-fades`: all HF links fade for 30 s in 330 | 17.9 / 17.5 / 18.0 | 146 / 157 / 146 | 140 / 150 / 137 | 355 / 365 / 406 | 0 |
| `flapping-links`: 30% are down a third of the time | 16.9 / 15.9 / 16.0 | 246 / 203 / 270 | 237 / 180 / 230 | 1,112 / 1,057 / 1,987 | 0 |

On `peak` seed 401, each message alone on its fastest path would give a p99 of 19 s, or 22 s with ideal resends of lost frames. A crossing takes
111 bits of text and 23 of header, and a frame's header, acknowledgement and tag take 12 bytes. Without any messages, the busiest link is 1.1 to 5.3% used.

The scenarios have the same 40 user names at every camp. The rows with distinct names show the worst case, in which every link and net has yet to spell
each name once. A net spells them again whenever a station joins it.

### Shared frequencies

In `nets`, the HF links of `peak` are replaced by 48 [radio nets](../docs/manual/radio.md) of 100 to 1,200 bps, with collisions, fades and hidden stations.

| Scenario | p50 | p99 | Urgent p99 | Worst server's p99 | Refused |
|---|---|---|---|---|---|
| `nets`, 1 message/s † | 24.6 / 21.0 / 24.4 | 76 / 74 / 77 | 73 / 92 / 88 | 155 / 160 / 147 | 0 |
| 5 messages/s ‡ | 37.4 / 32.2 / 38.3 | 129 / 130 / 136 | 121 / 124 / 132 | 275 / 266 / 280 | 0 |
| 5.5 messages/s † | 39.8 / 34.4 / 41.3 | 145 / 141 / 146 | 135 / 143 / 139 | 288 / 294 / 332 | 0 |
| 6 messages/s † | 44.5 / 38.7 / 45.1 | 158 / 159 / 168 | 141 / 147 / 153 | 304 / 336 / 330 | 0 |
| 5 messages/s, with 12,000 distinct user names | 32.1 / 27.8 / 32.9 | 121 / 112 / 117 | 113 / 102 / 110 | 217 / 256 / 236 | 0 |

At `fcacb07`, seed 501 has a p99 of 56, 103, 139 and 213 at 1, 5, 6 and 7 messages/s. A cycle of turns lasts 25 to 65 s, or up to 120 s while stations catch up, and a loss that no sibling repairs costs one more. The worst servers are behind two nets, the second of 100 or 150 bps.

### Capacity and alternatives

| `peak`, messages/s | p99 | Worst server's p99 | Refused |
|---|---|---|---|
| 9 | 52.4 / 53.3 / 51.0 | 97 / 105 / 197 | 0 |
| 10 | 66 / 62 / 62 | 314 / 149 / 410 | 0 |
| 11 | 100 / 90 / 84 | 251 / 226 / 423 | 0 |
| 12 | 228 / 202 / 172 | 1,518 / 472 / 350 | 0 |

The capacity is thus about 10, and the physical limit is about 14. The worst server decides it, and varies much: of seeds 401 to 407, six hold 9 messages/s, four hold 10
and two hold 11. At 11, all links into the slowest groups of camps are full.

The alternatives use Thicket's text model, and each gets its best mapping of rooms onto overlays. On links, they also get reliable delivery at no cost.
On nets, the limit is a p99 of 150 s for all systems. The command searches for each system's capacity.

```sh
cargo run --release -p thicket-compare -- peak/scenario.json --text coded
cargo run --release -p thicket-compare -- nets/scenario.json --text coded --p99-limit-s 150 --server-p99-limit-s inf
```

| Scenario | System | Capacity, messages/s |
|---|---|---|
| `peak` | Thicket | 10.9 / 11.0 / 10.5 |
| | Flooding | 1.49 / 1.32 / 1.20 |
| | Plumtree (`iroh-gossip`), tuned | 0.74 / 0.63 / 0.65 |
| | Full mesh | under 0.04 |
| `nets` | Thicket †, from the runs [above](#shared-frequencies) | between 5.5 and 6 |
| | Flooding, the best of its variants with and without broadcast | 0.77 / 0.87 / 0.88 |
| | Thicket's link protocol between all stations | under 0.04 |

### Failures

A *bystander* is a pair whose ends were neither faulted nor left without enough capacity. A *window* is 5 minutes of sends.

| Scenario | Figure | Result |
|---|---|---|
| `relay-death`: the busiest relay dies four times, twice for good ‡ | Bystander p99; in the worst window | 43.1 / 50.0 / 42.7; 104 / 98 / 94 |
| | p99 of all pairs, with the camps that lost their capacity | 478 / 135 / 3,365 |
| | Sends refused, of 18,000 | 0 |
| `blackout`: all servers lose power for 30 s | p99; worst server's p99 | 76 / 88 / 82; 265 / 309 / 293 |
| `rejoin`: three camps and a region are cut off for 2 hours | Bystander p99; in the worst window | 37.3 / 36.7 / 35.3; 66 / 62 / 61 |
| | Longest catch-up | 5,090 / 6,214 / 5,356 |
| `new-rooms`: small rooms are created at run time, and servers restart ‡ | Bystander p99; p99 in small rooms | 46.8 / 50.1 / 49.3; 96 / 85 / 101 |
| `contact-windows`: 10 of 100 camps are connected for 15 minutes in 2 hours | Worst server's p99 until urgent messages can be previewed, of a limit of about 6,230 | 6,414 / 6,374 / 6,416 |
| | Worst server's p99 of all messages | 23,931 / 22,684 / 23,371 |
| `offset-schedules`: six of 100 camps run only while their region is cut off | Worst server's p99, of a limit of about 4,500; until urgent messages can be previewed | 6,842 / 4,605 / 7,915; 4,529 / 4,546 / 4,523 |
| `chaos`: a fault every 40 s, seeds 401 to 410 | Bystander p99; sends refused | 49 to 327; 0 to 6 |
| `nets-relay-death`: the stations that feed four nets die † | Bystander p99; in the worst window | 186 / 148 / 199; 285 / 255 / 299 |
| `nets-rejoin`: a tenth of the camps on nets are off for 10 minutes; seed 501 at `1dd191c` | Bystander p99; median and longest catch-up | 140; 996 and 2,174 |

On `offset-schedules`, groups of camps behind links of 100 to 150 bps do not clear their backlog in one contact, so some normal messages wait for a later one.
On seeds 404 to 409, the worst server's p99 ranges from 4,634 to 32,133.

### Overload

| Scenario | p99 of accepted messages | Until urgent ones can be previewed | Refused |
|---|---|---|---|
| `burst`: one user posts 500 messages in 10 s | 37.9 / 39.2 / 38.0 | 33.9 / 35.5 / 34.7 | 454 / 454 / 444, all at that camp |
| `overload`: five times the rate for 30 minutes ‡ | 75 / 67 / 75 | 53.0 / 53.4 / 50.1 | 21,697 / 22,170 / 22,363, none urgent |
| `radio-overload`: the same from 1.5 messages/s on `radio` | 251 / 291 / 210 | 221 / 216 / 196 | 7,568 / 9,152 / 7,922 |
| `nets-overload`: the same on `nets` | 207 / 202 / 210 | 176 / 167 / 180 | 31,103 / 30,530 / 31,279, of which 0 / 13 / 50 urgent |
| `laggard`: camps join rooms that their links cannot carry | 2,345 / 2,238 / 3,226 | 48 / 64 / 61 | 0 |

`overload` accepts at least 10.7 messages/s in each window of its burst, and the rate in large rooms varies by a factor of at most 1.4.

### Real processes

```sh
thicket cluster run scenario.json --out real
thicket sim run scenario.json --out simulated
```

One run each, in real time, at commit `7b27eda` and seed 401, on virtual machines of 8 cores. None violated a promise or refused a send; a
cluster does not check the healthy-path bound. Times are in seconds. Memory is the largest server's private memory. CPU is the share of a core over
the run, and writes are GB a day, each at the median and the busiest server.

| Run | p50, p99 | Simulator | Memory | CPU | Writes | Emulator lag p99 |
|---|---|---|---|---|---|---|
| `peak` | 13.6, 36.1 | 13.5, 35.7 | 27.0 MB | 0.80%, 1.59% | 0.87, 1.93 | 6.4 ms |
| `nets` | 30.3, 109.0 | 30.4, 107.1 | 26.5 MB | 0.48%, 1.60% | 0.33, 1.99 | 4.9 ms |
| `new-rooms` | 14.3, 51.2 | 14.3, 52.3 | 23.7 MB | 0.83%, 1.63% | 0.86, 2.06 | 3.8 ms |
| `long-fades`, 60 servers, 900 s of sends, wire version 8, seed 501, on a shared machine | 15.6, 144 | 14.6 to 15.9, 108 to 156 on three link seeds | 28.2 MB | | | 5.4 ms |
| `peak`, 1,800 s of sends, on four machines: one loses power for 32 s, and later all do for 40 s | 15.0, 126 | | 26.6 MB | 0.74%, 1.73% | | 11 ms |

`mixed-faults` also ran once with **2,500 real servers** on 13 such machines, at commit `21e6690` and seed 501, and one machine lost power for 66 s at peak. All 8,076,835 deliveries happened, with no violation and no refusal.
The bystanders' p99 was 75.7 s and the worst server's 2,241 s, against 74.6 and 2,480 s in the simulator. The median server used 0.7% of a core. [The journal](real-processes.md#2500-servers-under-faults) has the details.

The busiest server misses the target of 1% of a core. After the power cuts, all 8,629 acknowledged messages were delivered.

