# Modem profiles and the rig

## Problem

A net's schedule is only as good as its idea of how long a frame takes, and an operator cannot be expected to know a
modem's framing. The federation file therefore names a profile, and the profile's figures have to be measured.

## Method

`scripts/test-modems measure_modem.py PROFILE --frame-bytes N` joins two modems through the rig's audio channel. It
offers one short frame, one full frame and a burst of six, and records when the radio is keyed and when each frame
arrives. These are real processes in real time, one run each, with Dire Wolf 1.6 and Mercury 81e98cc7.

| Modem | Frame bytes | A frame alone arrives after, s | Keyed for, s | Interval within a burst, s | Profile |
| --- | ---: | ---: | ---: | ---: | --- |
| Dire Wolf, 1,200 baud | 240 | 1.98 | 2.06 | 1.65 | 1,180 bps, 64 bytes of overhead, no preamble |
| Dire Wolf, 300 baud | 128 | 3.90 | 3.96 | 3.57 | 295 bps, 19 bytes of overhead, no preamble |
| Mercury DATAC3 | 20 or 123 | 3.61 to 3.70 | 3.42 | 3.83 | 262 bps, blocks of 126 bytes, no preamble |
| Mercury DATAC1 | 20 or 507 | 4.69 to 4.73 | 4.40 | 4.82 | 842 bps, blocks of 510 bytes, no preamble |

The latencies of the profiles, 30 and 150 ms, are not measurements. The rig has no sound card, so they are an allowance
for one. How far ahead Dire Wolf writes its audio may also differ on a real one.

## What was wrong at first

- **Mercury as 316 bps with a preamble of 500 ms.** That fits one frame. But Mercury keys the radio again for every
  frame, so a burst of ten would have overrun its turn by 6 s. The profile folds the preamble into the rate.
- **Dire Wolf with one preamble for a burst.** That holds only for frames that are queued before it keys the radio, and
  the protocol offers each just before it is due. Six stations then had a p90 of 131 s, with 53 of 153 transmissions
  collided: bursts overran, and the waiting stations keyed together. Offering frames 0.8 s ahead gave 60 s and 18 of
  133, but a direct test showed a new preamble even at 1.5 s. Counting 400 ms for every frame gave 39 s and 2 of 181.
  Each run had two stations hidden from the coordinator; the last had another seed.
- **No carrier sense.** In the simulator, four Mercury stations delivered nothing: all became coordinators within one
  frame, and collided in every cycle. Random pauses and a wider stagger gave a p90 of 892 s, because slots still
  overlapped by the error of the clocks. A guard time that covers the jitter gave 32 s, and 25 s on the real modems.
- **Sending every modem the KISS commands for persistence and slot time.** Mercury gives commands 2 and 3 another
  meaning, data to transmit, which I found in its documentation before trying. Commands now go only to a modem with
  carrier sense. Without a profile, a modem is assumed to have it unless its frames have a fixed size.
- **A pipe of one page for Dire Wolf's audio.** No frame was decoded. With four pages all were; I take the cause to be
  that the writer wakes only when a whole page is free, which leaves gaps in the audio.

## Nets on the rig

`run_net.py`, one run each, with six minutes of chat (seven on Mercury). The busiest station is killed after two. The
later version lets the station that hears the most others coordinate, and has the second text model.

| Net | Earlier p90, s | Later p90, s |
| --- | ---: | ---: |
| 6 Dire Wolf stations | 39 | 10 |
| The same, with a kill | 162 | 210 |
| 12 stations | 79 | 19 |
| The same, with a kill | 439, and 105 of 1,717 undelivered | 250 |
| 4 Mercury stations | 25 | 26 |

The two columns have different seeds, and so different hidden pairs. **The 60 s required after a kill are missed.** In
the earlier run with 12 stations nobody replaced the dead coordinator in 11 minutes. In both later runs 48 transmissions
collided, against none without a kill. I did not find the cause of either.

After the takeover work in [radio-nets.md](radio-nets.md#hidden-stations), c901d35 has a p90 of 29 s with six stations and a kill. With twelve it has 70, 100 and
47 s on seeds 301 to 303, so the 60 s are still missed in two of three runs. Only 7 to 18 transmissions now collide.

## Links that share a port

A server cannot turn its own links into a net: in a star, an outstation has one link and does not know the other
stations, and all must agree on the list. `thicket provision` sees the whole file, so it does the conversion. It takes
the least favourable value of each property, drops the 2-byte station header, and keeps an AX.25 header where there was
one, since the TNC may need it.

## A hung KISS modem

KISS has no acknowledgement, so each interface gets the sign that it has.

| Modem | Sign | Reported after |
| --- | --- | --- |
| On a TCP port of this machine | The socket's receive queue | 3 s |
| On a serial port that stops taking bytes | The kernel's output queue. No test covers it, since a pseudo-terminal always shows 0 | 3 s |
| Dire Wolf on a net, by any interface | The answer to `TXBUF:`, which version 1.6 gave within 5 ms on TCP and on its pseudo-terminal | 3 s |
| Any other | No byte received, which a cut also causes. The port is opened again | 10 minutes and 10 frames |

The query goes only to a Dire Wolf profile, since its command is each maker's own. A TNC that has never answered is not waited for, so older versions work as before.
A real Dire Wolf on its pseudo-terminal, stopped while its station sent only idle plans, was reported after 9 s, and was in use again 1 s after it resumed.

## One interface, and ARDOP

Links and nets now open and close at run time, so the closed enum of UDP and KISS became the trait `Modem`. Devices with a byte stream share a queue, the reconnection and the
status, and implement only `Protocol::run_connection`. The feedback is that queue: a driver takes a frame when its modem can transmit it, discards what has become outdated,
and counts the frames that the modem reports as transmitted. The core still predicts when a frame ends. [Connected modems](connected-modems.md) came later.

Measured on real `ardopcf` (e27af04), with two modems on the simulated audio channel:

| Mode | Bytes | On the air | From one offer to the next | From its end to the receiving host |
|---|---|---|---|---|
| `4PSK.500.100` | 15 or 128 | 4.44 s | 4.89 s | 0.25 s |
| `4PSK.2000.100` | 15 or 512 | 4.44 s | 4.89 s | 0.25 s |

The modem sleeps for 0.4 s before every frame but its first. 0.22 s of the last column are the rig's. An earlier trial through ALSA's `file` device measured 9 s a frame: that device holds
the whole frame back until it is closed, and the modem waits for the frame's length before it closes it. The rig therefore plays the modem's own recordings.

The modem cuts its buffer into frames without regard to the host's blocks, so the adapter loads one datagram, waits for `BUFFER`, sends `FECSEND TRUE` and waits for `NEWSTATE DISC`.
A hung modem thus never has both a frame and the order to send it, unless it hangs between those two steps. It cannot be kept from identifying itself every nine minutes.

Three real servers on three real `ardopcf`, by `tests/modems/run_net.py`. Every message arrived once and in order.

| Profile, seed | One message every | Deliveries | p50 | p90 | Slowest |
|---|---|---:|---:|---:|---:|
| `ardop-500`, 501 | 20 s | 66 | 18 s | 30 s | 46 s |
| `ardop-2000`, 501 | 5 s | 262 | 17 s | 29 s | 106 s |
| `ardop-500`, 502, with one modem stopped for a minute and another restarted | 20 s | 66 | 27 s | 141 s | 217 s |

`thicket plan` gives a p50 of 17 s and a p90 of 26 s for the first. The stopped modem was reported after 16 s, and was in use again 1 s after it resumed.
The channel was keyed for a quarter of the 4 minutes before the first message, since even an empty frame lasts 4.4 s.
