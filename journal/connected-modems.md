# Connected modems

## Problem

Relief HF mostly has modems that connect two stations and repair their own losses. The link protocol assumed the opposite: it probes an idle link every two minutes, resends by timers, and takes silence for a failure.
On such a modem each of those is a call of half a minute, on a frequency that others share. [docs/protocol/calls.md](../docs/protocol/calls.md) has the resulting rules.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How does a frame wait for a call? | The driver reads the link's demand and pulls a datagram. The node keeps no state of the device, so a restart of its engine cannot disagree with the modem | A queue in the adapter: an urgent message could not overtake it, and the link's timers would expire meanwhile. A flag in the node: it is lost with the engine |
| Where is the dialling policy? | In the core, without I/O. The simulator and the server run the same `Dialer` | In the adapter's task, with a second one in the link model |
| Is there a session for each call? | No. A first call takes 10 turns, or 44 s on Mercury, and a later one 2 to 4 | |
| Who hangs up? | Whoever learns from a token of one byte that the other has read everything and has nothing left | A linger time: a modem does not show what its peer has buffered, and a turn on Mercury's slowest mode takes over 25 s |
| Who is calling? | The caller's first frame says so | The modem's report: V.250 has none, and Codan's `AT&R?` needs the command mode |
| Framing | A delimiter, with the carriage return escaped, so `NO CARRIER` is never data | A length byte, which is 1% shorter and cannot recover from a lost byte |
| How does `rehearse` run it? | The emulator offers VARA's TCP interface, so the real driver runs | A driver that exists only for tests |
| Budgets | Refused on such a link, since the modem's repetitions cannot be counted | |

A scheduled scan counted as waiting data, and most scans find nothing. `get_demand` therefore first fills a frame without space, which ends those.

## Sources

| Interface | Checked against |
|---|---|
| VARA | EA5HVK, *VARA Protocol Native TNC Commands* (February 2022), and `docs/TNC.md` of Mercury 81e98cc7. Only Mercury was run |
| AT | The Codan 3212's own `AT?` listing, manuals of Hayes-compatible modems for the escape sequence, and the Codan 3012 driver of Serval's LBARD for the result codes. Nothing was run. Whether a character aborts a Codan's attempt is not documented, so an abort also sends the escape sequence and `ATH0` |

## What real Mercury showed

Real processes, with four modems on the rig's clean channel, which then runs at 3.7 kbps. A connection takes 7.7 s, a turn 4.1 s and a disconnection 7.4 to 12 s. The link model's defaults are those.

- **A station that dials is deaf, and Mercury may dial for minutes without transmitting.** It holds a call back for 180 to 210 s after it has heard the callee connect to another station. I had read that, and
  added polls by the hub. I had missed that a held modem does not answer either. The hub and its stations then dialled each other for five minutes without a connection, with timeouts that grew at each failure.
  An attempt without `PTT ON` in 8 s is now aborted, and is no failure. The link model has the hold too.
- **Data precedes `CONNECTED`** at the callee, so the decoder is reset at the end of a call and not at its start.
- **Servers that start together dialled in the same second,** since only later waits were random.

`tests/modems/run_calls.py`: 100 messages from a hub and three stations in one room, in about 10 minutes. The hub's modem aborts one call, and its server gets half a frame. Each run showed all 300 deliveries once and in order.

| Version, seed | p50 | p90 | Slowest | Calls, with the first ones |
|---|---:|---:|---:|---:|
| First, 1 | 434 s | 744 s | 908 s | 13 |
| With the changes of the table below, 501 | 157 s | 315 s | 510 s | 16 |
| 502 | 127 s | 249 s | 464 s | 21 |
| 503 | 138 s | 266 s | 456 s | 19 |

A test with other doubles found that a station's urgent message waited for the whole backoff after a long cut: a server that has left its trees queues nothing for its link. Its own backlog now counts, and that was not run on Mercury.

## What the simulator showed

- **Buffer reports are stale.** Taking each for the whole truth, a dialer that wrote 8 frames got 8 rising reports and refilled after each. A cut then lost 25 frames. It now counts what no report includes yet.
- **Advisory records cannot wait for the four-hourly call.** Acknowledgements of durability are advisory and need several calls, so camps did not settle within six hours. They now dial after 5 to 10 minutes.
- **They also lengthened every call,** since each frame asked for an acknowledgement, which brought the next record. They now ask for none, and get no turn of their own.

`thicket plan` for a hub and three stations in one room, at 1,000 bps and 0.02 messages a second; the worst of seeds 1 to 3. Each row adds to the one above. The second also has the measured timing of Mercury
in place of my guess (12, 6 and 9 s), and I did not separate the two.

| Version | p50 | p99 | Worst camp's urgent p99 |
|---|---:|---:|---:|
| First | 183 s | 632 s | 470 s |
| Upkeep gets no turn; slots of 5 to 15 s instead of 7 to 25 s | 151 s | 620 s | 290 s |
| Mercury's hold in the model; deferred attempts; polls after 240 s instead of 420 s | 120 s | 381 s | 344 s |

The AT doubles showed one more: with 15 s allowed for an abort, the next attempt began while the driver was still hanging up, was taken for a held one, and was aborted in turn. The dialer now waits for up to 180 s.

## Later findings

- **Two stations that dial each other are both deaf.** In a rehearsal, their urgent messages took 290 s. Both timeouts were drawn from 30 to 60 s, so the second often gave up before it had repeated its request,
  and the two collided again with doubled timeouts. The end with the lower ID now has the shorter one. With simultaneous urgent messages at two stations (simulator, 120 trials on seeds 501 to 503), p50, p90 and p99 fell from 80, 185 and 338 s to 51, 61 and 80 s.
  With four stations they fell only from 162, 242 and 293 s to 143, 228 and 279 s.
- **The fuzzer's mode `--calls` found a livelock** (seed 3; the other 149 of seeds 0 to 149 passed). The urgent message of a cut-off server counted as a due frame, and not only as a reason to dial. Without a session, that filled the modem's buffer with
  initiations, and the peer answered only ones that the sender had already forgotten. The link stayed down for over 5 hours. The mode is not part of `--all-modes`, since it has had no long campaign. Its status checks allow for the 4 hours between attempts.
- **`unsent_count` was not 0 ten minutes after runs on the AT doubles.** Nothing is stuck. A query and its report cross up to four links, and on each they are advisory and wait 5 to 10 minutes for another call.
  Real processes reached 0 after 4 and 15 minutes, and the simulator after 16 to 31 (seeds 1 to 9). Dialling for them at once would add up to four calls to each message, so the delay stays and is in the manual.

## What stands in the way

- **A busy star is limited by its calls, not by its rate.** A visit takes about 45 s, of which the messages take 2. A message between two stations needs two visits, and waits half a round for each. A net is quicker for a common room.
- **With Mercury, a station cannot call a busy hub,** even for an urgent message, and waits for the hub's next call or poll. Mercury has no setting for the hold.
- The trees take the links of one modem for independent. They notice an overloaded radio only by its queues.
- The model lets no request disturb a call, has no hidden stations, and has one rate. The planner ranks no upgrade that removes calls.
- An AT modem reports no buffer, so the dialer assumes `bps`. If the modem is far slower, its flow control holds the rest back, and the end of the call discards that.
- With four stations, simultaneous urgent messages still take minutes, since the stations' requests collide and Mercury holds the losers back.
