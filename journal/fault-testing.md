# Fault testing

All figures are from the simulator. Seeds are those of `thicket sim fuzz`; a later protocol change alters what a seed does.

## Method

Scripted tests and random faults found different bugs. Of the first 57 scripted tests 54 passed at once, while 154 of
the first 600 seeds failed. The 300-node scenarios found no protocol bug: small, slow, badly shaped networks with
repeated disk losses found nearly all. Shrinking usually reduced a case to 2 to 4 nodes and one or two messages.

The first idle criterion, at most 30 frames a link in 30 minutes, failed on lossy links, where probes are correct.
Random loss is now switched off once everything is delivered, and no control bit, move or repair is allowed after that.

## Bugs in the protocol

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 868, 1402 | An old message shown late and not marked `recovered` | A log counted as older than all others once any log followed it | Require a chain of lineage records to every shown log |
| 8495 | A wiped node showed a newer log first | A gap had replaced the record that ordered it | Pass a gap only after the origin's other declared messages |
| 504, 611 | Second crossing, hours later | What a peer held was forgotten after an hour, and a `Want` was delayed for longer | Forget only after a `Barrier` and its echo |
| Reading the code | Two records under one ID, so a log could stay unannounced | A restored snapshot of an unsealed log is sealed again | Its entries only order logs, and a later record repeats them |
| 441, 1305 | Nothing delivered on a 100 bps modem with 44 peers | `Verify`, `Want` and `Cancel` were queued faster than they were sent | One outstanding `Verify`; no `Want` behind an unacknowledged `Cancel`. 441 passed only after later link changes |
| 3840 | Nothing delivered with 31 peers and a 28 bps budget | Handshake responses delayed new sessions until they timed out | Serve a new session first |
| 71 of 600 seeds | `missing_count` never reached 0 | A supplier defers silence at the end of a log | Send it an `Extent`, checked every 300 s |
| 35 of 1,000 seeds | Parent moves for ever without traffic | The move penalty decayed while the estimates did not | At most 4 moves a tree between two messages |
| 211 | Two roots alternated for ever | A root lost its majority faster than a slow tree reported it | Double the majority timeout after each loss |
| 1118, 1731 | A fragmented message held for a round trip | Fragments skip no sequence numbers | Send the silence with the first fragment |
| 1982, 2721 | `unsent_count` never reached 0 | A paused transfer counted as in flight | Ignore it on an idle link |
| Test | 13% of a backlog fetched twice | Two parents supplied it during a move | Wait for the `Cancel` to be acknowledged. Only cancelling at once gained nothing: 73, then 78 of 600 |
| Test | A stored message never reported as forwarded | Its acknowledgement was lost with the session | Infer it from the next `Want` |
| Test | 437 frames in one idle minute, against a mean of 54 | All nodes sent barriers on the hour | Random interval, and none without a gain |
| Test | An urgent message took 33 s behind a queue | Its frame was filled to the MTU | Keep urgent frames at the target length |

## Errors in the checks

- A frame in flight when its sender lost its disk was counted after the restart of the crossing count. With two nodes,
  no protocol can then return the message (seed 85). Arrivals now carry the time of their offer.
- The healthy-path check lacked the accumulated pacing margin, the half-duplex margin and the receiver's modem, and took
  paths with changing rooms or a predecessor in transit as healthy. `docs/guarantees.md` states each term.
- A node that restarted during a pause wrote to its disk before the pause ended (seeds 1436, 2668).

## Open at the time of writing

Seeds 1420 and 4906 exceed the healthy-path bound by 3 to 5 s. In 4906 a saturated 100 bps link is idle for 4 s. Two
guesses did not fix it: allowing for the peer's long frames in the rate estimator, and limiting frames above 240 bytes
to twice the target length. Both changes were kept. The remaining, untested guess is that the rate estimator pauses
content after an acknowledgement that it wrongly takes as late.

## Found by the last long run

| Seeds | Symptom | Cause and fix |
|---|---|---|
| 1390, 4888, 6639, 6758 | Trees never settled on long chains | A merge needed a `Verify` to the root for each hop. A node now passes its `Confirm` to its old parent |
| 4906 | Healthy-path bound exceeded | Frames filled to a 512-byte MTU at 100 bps outlasted the peer's probes, so it left a healthy parent. The first guess, a false pause, was wrong |
| 1420 | The same | Passes since one slightly late acknowledgement no longer pauses a link. The cause was not confirmed separately |
| 9426 | Control traffic for ever | Each attempt to reach a dead peer changed a modem's link count, which was announced on every link |

The failures that remain are in `docs/guarantees.md`.

The outside checker reports a second crossing on 15 of 20 `chaos` seeds at 1 message/s. A frame leaves a node, the node loses its disk,
the frame arrives, and the node later fetches that message back over the same link. That checker restarts the count at the disk
loss and so counts both. Counting a frame at the time of its offer, it finds no violation on any of them.

## Parsers

`scripts/fuzz` ran each target for 60 s, and the last four below for 180 s, without a crash.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `wire` | 780,184 | `run_files` | 75,666 |
| `hostile_peer` | 1,946 | `client_api` | 124,411 |
| `text_codec` | 1,312 | `tunnel` | 3,164 |
| `directory` | 1,786,708 | `link_command` | 11,698,862 |
| `kiss` | 4,608,561 | `host_log` | 1,664,510 |
| `operator_input` | 219,308 | | |

Before that, the property test of host logs found three panics in `cluster merge`: a link index out of range, a node that is not
an end of its link, and an overflow from a huge `time_scale`. Records are now checked against the scenario, except for the link
indexes inside a node's final status, which the sample does not have either.
