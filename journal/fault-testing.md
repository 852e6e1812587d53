# Fault testing

All figures are from the simulator. Seeds are those of `thicket sim fuzz`; a later protocol change alters what a seed does.

## Method

Scripted tests and random faults found different bugs. Of the first 57 scripted tests 54 passed at once, while 154 of
the first 600 seeds failed. The 300-node scenarios found no protocol bug: small, slow, badly shaped networks with
repeated disk losses found nearly all. Shrinking usually reduced a case to 2 to 4 nodes and one or two messages.

The first idle criterion, at most 30 frames a link in 30 minutes, failed on lossy links, where probes are correct.
The frames are therefore counted only in a second idle window, without random loss. Neither window allows a control bit,
move or repair.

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
  paths with changing rooms or a predecessor in transit as healthy. `docs/manual/guarantees.md` states each term.
- A node that restarted during a pause wrote to its disk before the pause ended (seeds 1436, 2668).

## Found by the first long run

| Seeds | Symptom | Cause and fix |
|---|---|---|
| 1390, 4888, 6639, 6758 | Trees never settled on long chains | A merge needed a `Verify` to the root for each hop. A node now passes its `Confirm` to its old parent |
| 4906 | Healthy-path bound exceeded | Frames filled to a 512-byte MTU at 100 bps outlasted the peer's probes, so it left a healthy parent. Wrong guesses, whose changes were kept: a false pause, and frames above twice the target length |
| 1420 | The same | Passes since one slightly late acknowledgement no longer pauses a link. The cause was not confirmed separately |
| 9426 | Control traffic for ever | Each attempt to reach a dead peer changed a modem's link count, which was announced on every link |

The outside checker reported a second crossing on 15 of 20 `chaos` seeds at 1 message/s. A frame leaves a node, the node loses its disk,
the frame arrives, and the node later fetches that message back over the same link. That checker restarts the count at the disk
loss and so counts both. Counting a frame at the time of its offer, it found no violation on any of them. The protocol now
satisfies both counts wherever the node has a second link; see [repair.md](repair.md#a-frame-in-flight-at-a-disk-loss).

## Parsers

`scripts/fuzz` ran each target for 60 s, and the last four below for 180 s, without a crash.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `wire` | 780,184 | `model_sections` | 29,462 |
| `hostile_peer` | 1,946 | `ax25` | 4,131,721 |
| `text_codec` | 1,312 | `run_files` | 75,666 |
| `directory` | 1,786,708 | `client_api` | 124,411 |
| `kiss` | 4,608,561 | `tunnel` | 3,164 |
| `operator_input` | 219,308 | `link_command` | 11,698,862 |
| `roster_update` | 136,099 | `host_log` | 1,664,510 |

Before that, the property test of host logs found three panics in `cluster merge`: a link index out of range, a node that is not
an end of its link, and an overflow from a huge `time_scale`. Records are now checked against the scenario.

## The 23 failures in 74,000 seeds

At a9d3d16, 22 of them were listed and all 22 reproduced. Logging each sent datagram with its link's state, and each
hop's idle intervals, showed their causes.

| Seeds | Cause | Fix |
|---|---|---|
| 10444, 15330, 15404, 16354, 37989, 72086; probably 34257 | The rate estimator took the peer's long frames, either modem's receive queue or half-duplex turns for a slow link | An acknowledgement reports its delay, and the known waits are subtracted |
| 20022, 46067, 66258 | A modem omits the preamble of a frame that directly follows another. It overtook that one, which was declared lost | The reorder count uses the earliest possible start |
| 17789, 56281 | A duplicated datagram counted as a turn of a half-duplex peer | Replays take no airtime |
| 68005 | The peer's turn was computed at this node's modem rate | `Modem` carries the line rate |
| 46632 | A link that was saturated from its start paused to fill its token bucket when its frames first grew | The bucket saves a full frame in the first 120 s |
| 48714 | Handshake livelock: an initiation took longer than the precedence timeout, both ends responded, and both redialled without jitter | The timeout covers two transits; random redial |
| 3290, 58189; probably 20611 | With two replicas on one link, a node's own `Extent` made its silence due, but nothing scheduled it, and the peer then sent no `Extent` | Mark the log as changed |
| 8140 | 4 idle moves in each of 16 trees, 15 minutes apart on a slow radio | No moves 2 hours after the last message or change of a neighbour |
| 41669, 51368, 18274 | Errors in the check; see below | |

### A mode that finds them faster

`--healthy` removes faults, loss and budgets, starts the workload 400 s later and has no idle phase. A seed takes 0.15 s
instead of 0.35 s, and at a9d3d16's protocol 54 of 3,000 failed, 80 times the rate of the normal mode.

| Change | Failures |
|---|---|
| The fixes above, with the stricter modem and room checks | 22 of 3,000 |
| An extra request every 8th frame, as 48-byte frames at 2,000 bps filled the window in a round trip; each replica's silence before the message; timeouts that allow for receive queues; the check's exact tree changes and predecessors | 2 of 4,000 |
| The new check for false failure verdicts, and others' changes to peer selection | 19 of 5,000 |
| The verdict waits for a hub's round of full frames; silence before the first fragment; waiting routes are replaced; a modem's transmit queue is drained; the check's lineage rule | 6 of 6,000 |
| Half of the measured transmit queue is drained, since all of it left a link idle for 16 s; a stale `Release` no longer ends the next session | 5 of 8,000 |
| A requested acknowledgement has the same lead as a backlog | 3 of 5,000 |
| The reorder count allows for the transmit queue | 1 of 5,000 |

The rows use different seeds and include others' changes, and the changes within a row were not measured separately.

We took the remaining failures for one class, a hub's late `Want`. Five traces showed five causes:

| Seed | Cause | Change |
|---|---|---|
| 41122 | A hub with 59 links served each once a minute, and its `Want` waited behind 58 names | A request overtakes waiting names and routes. Alone, this passes the seed, and took the worst window of `relay-death` on seeds 1 to 3 from 140 / 167 / 156 s to 133 / 156 / 100 s |
| 201757 | A 100 bps modem dropped a frame of the cold start, which held the control stream, with the `Want`, for 400 s | The check: the path had not settled |
| 200367 | The hub's full receive queue dropped three fragments | The check: the link had lost frames |
| 200799 | The receiver had not sealed its log, and so held other origins | The check: promise 3 requires that |
| 300712 | A peer's half-duplex frame arrived more than 90 s after its offer | The check counts from its arrival |

The next 40,000 seeds showed two more, and further runs three:

| Seed | Cause | Change |
|---|---|---|
| 338025 | A half-duplex link kept a queue of 16 s in a shared transmitter. The peer on another, full-duplex link took that for a slow link and paused | An acknowledgement's reported delay includes the bound of that queue |
| 335759 | One frame brought a message and an invitation, whose join made the receiver ask again for earlier silence | The check had judged the frame before its room change |
| 405414 | A server joined the receiver's subtree while the message travelled, so the relays had to ask again for earlier silence | The check: a new child is a room change for its ancestors |
| 501780, 502978 | A frame waited behind a half-duplex link's, for a frame of that peer which had not arrived yet. The next frame overtook it, and it was declared lost | The reorder count allows 6 s more on such a modem |
| 508587 | A hub that was gaining links did not serve one for 61 s, and was taken as unresponsive | The first verdict on a shared modem waits 120 s instead of 60 s |

Seeds 0 to 99,999 of the normal mode then had three failures. We first took the two that were not idle after 6 hours for one cause, but each
fix passes only its own seed.

| Seed | Cause | Change |
|---|---|---|
| 35517 | On a 100 bps modem with many links, a lost advisory frame was noticed and resent after 4.6 hours | That wait is at most 30 minutes |
| 68477 | An idle hub kept announcing small changes of its costs | Announcements stop when idle moves do, after 2 hours |
| 77401 | A lost frame withheld a later one's acknowledgement for 130 s. That was taken for a queue in the modem, whose links all paused for 65 s | An acknowledgement that reports a loss does not pause the modem. Our first guess, a lost request, changed nothing |

At 03517f6, seeds 0 to 99,999 pass. Of the 30,000 healthy seeds from 600000, 611505 fails. Three moves in 45 s put an
origin into the interest of its own descendant, which cancelled its request and renewed it 38 s later. That is a loop in the protocol, so the
check was not changed.

Of the nine scripted tests in `healthy_path.rs`, six fail on the old protocol and checker. The three that pass there, for
the hub, the throttle and the transmit queue, guard the new code but are not shown to detect the original causes.

### Sharing a peer's modem

Rate cuts of the estimator used to limit the senders toward a shared modem, and lasted for up to 10 minutes after the queue had
gone. Stars of `n` senders at 2,000 bps into one modem, one run each. "Bulk" is the time for 8,000 bytes from each. "Chat" is the
p99 of 16-byte messages near the modem's capacity, where the senders refuse different numbers of messages.

| Case | Rate cuts | Share × 0.4 when late, × 1.25 otherwise | Delivered share, corrected by the round trip |
|---|---|---|---|
| Bulk, 3 into 600 bps | 490 s, 100 frames dropped | 611 s, 34 | 464 s, 40 |
| Bulk, 3 into 1,200 bps | 258 s, 51 | 330 s, 25 | 200 s, 18 |
| Bulk, 6 into 200 bps | 2,694 s, 1,926 | 2,626 s, 500 | 4,703 s, 178 |
| Chat, 2 into 1,200 bps | 59 s | 340 s | 27 s |
| Chat, 3 into 600 bps | 169 s | 584 s | 76 s |
| Chat, 6 into 600 bps | 249 s | 1,156 s | 313 s |

The second oscillated and was never committed. The third was chosen. It loses where the 15 s limit on a pause forces short frames. Its
fallback pause was afterwards restricted to round trips above 45 s, which was not measured again.

### Changes to the checks

| Change | Direction | Reason |
|---|---|---|
| Toward a shared modem, only the requested frame interval is allowed, and only on that link. The whole 15 s needs a receive queue of 3 s in the last 300 s | Stricter | The audit |
| A room change no longer suspends the check. Only the timeline is exempt, and only on descending hops above a server that showed the change | Stricter | The audit |
| An idle window is first required with random loss; only fades are off | Stricter | The audit. Seed 5105 then failed: late frames had widened the reordering window, so a series of requests could not expose its own losses, and a link with 10% loss failed every half hour |
| A lossless link without a recent receive queue must not be taken as unresponsive while the peer has the session | New | Such a verdict changes the tree, and so used to exempt itself. It found four causes |
| Tree changes are observed exactly, not every 30 s | Exempts more | The stated definition. The old check missed a change that was undone between two samples. The previous row covers false verdicts, except behind a receive queue |
| A predecessor is in transit also if it is sent between the send and the delivery | Exempts more, timeline only | The stated limit. A predecessor can wait in a backlog for over 300 s |
| The log's lineage record counts as a predecessor until the receiver has it (41669, 51368) | Exempts more, timeline only | No message can be shown before it |
| A first copy whose path lies in no single tree is checked on arrival (18274) | Exempts more, timeline only | The bound is stated along a tree. That copy was shown before the next one arrived |
| A frame that waits for a half-duplex peer counts as queued until it ends | Exempts more | It occupies the shared modem for that time |
| Control records that are unacknowledged at the end of the 300 s extend them until the first moment without one, to at most 900 s | Exempts more | The sender has no request yet. The promise is for a path with nothing else queued |
| A hop is not healthy if a full queue dropped a frame of its link and direction during it | Exempts more | The promise is for links without loss |
| A server that holds other origins after its start is checked on arrival | Exempts more, timeline only | Promise 3 |
| A half-duplex peer's frames count from their arrival, not their offer | Both | The sender cannot wait for a frame before it arrives |
| On a descending hop, a new descendant that adds a room, or a room change in the frame of the message, counts like an earlier room change | Exempts more, timeline only | The edge's rooms have changed |
| A preceding record exempts the timeline only if the receiver lacks it; a path outside the tree only above a redundancy of 1 | Stricter | The audit, which also asked for the limit of 900 s |
| A delivery within the bound counts as checked even if its tree changed | Only the count | A message can itself trigger a move |

## Loops, silence and a long pause

At 8a29bbd, the 60,000 healthy seeds from 700000 had four more failures. A protocol change alters every seed, so that a failing one
then passes by chance. Each fix therefore has a test that fails without it.

| Seed | Cause | Fix |
|---|---|---|
| 611505 | A node moved below its own descendant | A move needs a `Confirm` first; see [tree-balance.md](tree-balance.md#moves-without-loops) |
| 734904 | Silence ended one frame and the fragments began the next. It arrived last, and missed the message on the next hop | They share a frame |
| 756030 | Silence for an overtaken number waited 33 minutes behind transfers, while a later message was held for it | A message takes such silence along |
| 717427 | After a hub's receive queue had drained, its sender measured the path for another minute | It resumes at once. The pause before that can still exceed the bound; the guarantee says so, and the check does not allow for it |

The first version of the third fix wrote that silence on the flow of a `Fetch`, where it holds for all rooms, and so lost a message.
Seed 800299 found that before it was committed.

Three failures were errors of the check, or of the stated promise. An auditor found our first exemptions for the first two too loose, and they were bounded.

| Seed | Cause | Change to the check |
|---|---|---|
| 729115, healthy | The message waited for earlier room changes of its origin, which the check could not see | It may be shown when the last of those arrives |
| 1011610, healthy | A copy waited in one tree until a move in the other made a neighbour request it | The bound of a path between trees starts 300 s after that move |
| 96063 | In a cold start, the news that an origin had moved took over 300 s up its old branch of about 35 hops | The bound starts with that news, and at most 900 s after the move |

The new check that a join or leave stays in force failed on two of about 75,000 seeds. On 51563 the fuzzer's restart did not read the node's
held records, as a server does. On 44031 further disk losses had destroyed the newer log's lineage record, and a correction restored the
older change. Letting versions decide there (a2f622c) broke the case of a single restore, so that was reverted. It is a stated limit, which the check exempts.

A run of 50 real processes reported 8 second crossings. The runner had killed a node 0.9 ms late, so the old process received a frame
after the time of its restore. The runner now pauses such a process 100 ms early.

## Power loss

Real processes at 7cb5dda, after page checksums were added. Two virtual machines each ran three servers and six clients, at about
100 messages/s, and together lost power 38 times. Every start succeeded, without a false report of damage. Each of the 56,719 acknowledged
messages was then shown once on its three servers, in its client's order, and `backup` verified all six databases.

## The runs at 3549e13

Of seeds 0 to 99,999, only 89911 fails: a server's last change of an open room is undone. It is not traced. The 10,000 healthy seeds from
2000000 pass. At a2f622c the outside checker counted two second crossings on `chaos` seed 12 at its full rate, and ours none; they are not traced either.

## The runs at 1c89eb4 and 340e202

Both failures above are traced and fixed; see [rooms.md](rooms.md#a-destroyed-lineage-record) and [repair.md](repair.md#two-causes-that-remained).
At 1c89eb4, seeds 0 to 99,999 pass, and so do 3,000 healthy seeds from 2000000. Of `--rooms` seeds 0 to 9,999, seed 3452 has a second crossing, which is
open. At 340e202, seeds 0 to 4,999 pass. The outside checker finds no violation there on 20 seeds of `chaos` at 1 message/s, three each of
`relay-death`, `rejoin` and `radio` at their reduced rates, or one run of 50 real processes.

## The runs at 932de6e and 9812500

Seed 3452 is fixed; see [repair.md](repair.md#two-causes-that-remained). [gaps.md](gaps.md) has most of the later failures. On seed 118492 a server reported two
missing messages for 6 hours: it did not ask for deferred silence below a message that its supplier was known to hold. That seed passes with only that fix,
which has no test of its own. It also showed that the two ends' keep-alives can cross every time on a link without jitter, which doubles its idle frames. That is not fixed.

At 932de6e, seeds 0 to 99,999 pass. At 9812500, so do 5,000 seeds from 100000, 10,000 `--rooms` seeds and 2,000 healthy ones. The outside checker finds no
violation there on the 29 runs at reduced rates, on 50 real processes, or on these full-rate runs (simulator, seeds 12 / 13 / 14, seconds):

| Figure | Before | At 9812500 |
|---|---|---|
| `peak` p99 | 40.3 / 43.1 / 40.5 | 41.4 / 42.1 / 40.6 |
| `radio` p99 | 325 / 690 / 270 | 315 / 450 / 265 |
| `relay-death`, worst window | 130 / 145 / 149 | 123 / 141 / 145 |
| `chaos` bystander p99 | 134 / 80 / 113 | 144 / 81 / 110 |

No change aimed at speed, so the differences show the variation between builds.

## The failures of the campaign at fb48726

That campaign had 14 failures in 40,000 seeds, and 8 in 20,000 healthy ones. These recurred at 3002439 or later, apart from those of run-time rooms:

| Seeds | Cause | Fix |
|---|---|---|
| 5003248 | Only the first stripe has a header that names earlier logs, so a gap in another was passed at once. Its late copy made an older log `recovered` | A stripe's gap waits for that header |
| 5005243, 5029479 | On a starved hub, probes are ten minutes apart. Two random losses made a server unreachable, and the reports caused further requests and losses for hours | A report needs an unresponsive link. The first version also withdrew reports during each silence, which seed 7100247 found |
| 5009124 | On a radio with 55% random loss, each alternation reset the loss estimate. The series of requests was then too short, and sessions kept ending | The estimate stays if alternating did not help |
| 6006455, 6006559, 6009149, 6104367, healthy | One frame of 240 bytes at 100 bps outlasted the peer's series of requests | The verdict waits for the longest frame |
| 6018954, healthy | The peer's 100 bps modem spent 38 s on one frame of another link with twice the MTU | A round of that modem allows for one such frame |
| 6005508, healthy | A `Fetch` of offered messages started the reduced share that is meant for a reconnection | Only messages from before the link came up count |
| 6013010, healthy | Waits behind a radio added up to a 30 s queue on a saturated 100 bps link of the same 200 bps modem, whose rate was then cut | The first such queue is only drained |
| 6009927, healthy | An error of the check. The message was held for an earlier room change that the server only relays, which caused no event | The check sees each stored change. It is also stricter: a later change no longer exempts a message |
| 7246154, 7255834 | `false_gap` demanded more than promise 4 allows. At 100 bps the `Query` or the `Have` was still on its way after the 270 s | The check passes over a gap while a responsive link has such a record of that log unacknowledged. That exempts more |
| 7302063 | The same check took a link for a path although its allowance was spent | Such a link counts as cut. That exempts more |
| 7010851, nearly not idle | Holdings that a paused transfer or a `Fetch` kept caused a `Barrier` every hour | They cause none |
| 7012225 | Compaction forgot the coverage of an absent server's needs, which were then requested every hour | Covered needs end |
| 7012261 | The record that ordered a log with a lost header arrived late, in a gap. No log ever waited for that one, so it was held for ever | A lost header needs only a position, not a waiting log |
| 7013183 | On 25 kB in two hours, with 64 bytes a frame and 30% loss, each announcement of spending caused the next, and messages starved | The announced lead is at least 16 frames |
| 7330479, 7359004 | An error of the check. Both ends lost their disks before a session had returned the spending, which promise 6 excludes | A peer's disk loss within 600 s counts. That exempts more |
| 7405360 | An error of the check. A send during a pause counted as part of a snapshot from before it was saved | It is saved at its acknowledgement |
| 6101637, healthy | Headers have no send time, so those of late names counted as the backlog of an outage, and started the reduced share | Headers do not count |
| 20010848 | A hub had 22 links on a modem with 25 kB in two hours. The lag reports, congestion levels and queries that its backlog caused are paced to 83% of the allowance, but normal messages stop at 79%, so none was sent for 2 days | After a whole window of starvation, the paced frames also carry normal messages. The run then ends after 79 hours. Suppressing lag reports while paced failed alone (1,256 undelivered instead of 1,345). With the fix it gave 46 hours, but was omitted because it changes ordinary runs |

Healthy seed 6105345 is open. It has a pause of 39 s toward a congested 100 bps modem. That is probably the pause before an overflow, which lies outside the bound but which the check does not allow.

Two of the first regression tests also passed without their fixes, and were replaced. Listing the seeds that need over 3 of the 6 hours to become idle finds
more cases of that kind than failures alone do.

## The campaign at c901d35

| Mode | Seeds | From | Failures |
|---|---|---|---|
| Default | 29,400 | 20,000,000 | 20010848, undelivered, since fixed. 20012593 is not idle |
| `--healthy` | 15,900 | 21,000,000 | 21002107 and 21011399 exceed the bound by 11 and 4 s. In 21008635 and 21012507 a working link counted as unresponsive, since fixed |
| `--rooms` | 40,000 | 22,000,000 | None |
| `--nets` | 14,700 | 23,000,000 | Ten are not idle. 23003419 and 23003611 keep a `missing_count`. In 23014207 a station never joined, since fixed. In 23012571 a room's record was still on its way after two days |

In the last one a frame holds five symbols and 30% are lost, so the reserve of each repair leaves room for about one new symbol a turn. The other open failures were not traced.

## The failures after c901d35

All figures are from the simulator. A seed reproduces its failure only near the commit at which it was found.

| Seeds | Cause | Fix |
|---|---|---|
| 20012593 | A relay deferred a short filtered range for its child. Each compaction forgot the coverage behind it, and the relay asked again | A range becomes due when compaction forgets its coverage |
| 30005395 | A paused transfer was forgotten after an hour. A request from before its first fragment was still open, so it started again from byte 0 | The acknowledged bytes are kept |
| 6105345, 21002107, 21011399, 30104794, 30108755, healthy | The pause before an overflow of the peer's modem | Deleted; see below |
| 30606879, 31401159, healthy | On a half-duplex link, a frame waited behind the peer's, which waited for the other links of the peer's radio. The sender took that for a rate of 7 bps. The second seed had 39 bps, and was traced no further | The tolerance includes one round of that radio, up to 30 s. `radio` at 100 servers gives the same p50, p99 and refusals on seeds 1 to 6 |
| 30409991, 30604790, healthy | An error of the check. A server had just joined below the hop, so relays asked again for the messages that name it. The check knew that only for rooms | Such a delivery is checked on arrival. That exempts more |
| 24112311, nets | Lost disks destroyed a server's invitation to a signed room. The other server could not accept its removal of a user, and withheld its later messages from that user | The check accepts exactly that, and guarantees.md states it. That exempts more |

The pause lasted one round trip, once that exceeded 45 s. With the whole pause, half of it and none, `contact-windows` and `uplink` (100 servers, 12 messages/s) gave the same p50, p99 and
refusals on seeds 1 to 6. On the five fuzz seeds, p99 was 3,605, 876, 665, 1,722 and 99 s with it, and 3,619, 971, 665, 1,707 and 93 s without.

Two other fixes for the false rate were dropped. Adding the report's delay to the tolerance did not cure it, since a half-duplex peer leaves its transmit queue out of that delay. Omitting the
arrival time while that queue is long passed the seed, but the queue's estimate grows on any busy radio, which would then never learn of a link that really is slow.

Seed 32203966 is **open**, and fails before these changes too. A hub of a 54-server star has a budget of 41 bps for all its links. Everything is delivered, but after 11 hours one leaf is
still its own root. Why that leaf never joined was not traced.

## The failures at 7b27eda

All figures are from the simulator. Each change to the product has a test that fails without it. None affects a configured room.

| Seeds | Cause | Fix |
|---|---|---|
| 42017343, rooms | A removed user's server lacked the key of the removal, and requested it. The restored origin accepted the request before it had its own removal back. It then sent nothing, since that server had left, so the user stayed a member there | A key request waits until the private rooms are open, and then gets the exit notice |
| 40006159; 24238387, nets | The creator of an open room subscribes only above 12 servers, and assumed that it had all history. Restored to before that, it passed the messages that no longer named it | The creator fetches the history when it subscribes. That is one fetch for each server of the room, also without a restore |
| 43003223, nets | A signed withdrawal overtook the invitation, and waited for its authority. It had its author's name, which the next text omitted, so that text waited too and was marked as history | A signed withdrawal does not introduce its author |
| 17300027 | An error of the check, and no livelock. Its two days without progress counted from the last fault, and the room changes had taken 52 hours | They count from the end of the room changes, as they already did when those took less. The last message arrives after 53 hours |

In the last one a hub has 102 bps for all its links. Most frames to one leaf have a lag report, but that is 38 bits of a frame of about 45 bytes.

Seed 40024395 is the exception of 24112311, except that the origin had invited the removed user again. The other server cannot accept that invitation either, and goes on
withholding the origin's messages. The check now accepts this, which exempts more. It is an **unmet part of promise 2**, since promise 9 does not require withholding what follows
the invitation. A fix must tell those messages from the ones between the removal and the invitation, across stripes and restores, and was not attempted.

## Two failures of rooms at 2b2a744

Both are from the simulator, and both are fixed, each with a test that fails without its fix. No check changed.

| Seed | Cause | Fix |
|---|---|---|
| 50000879 | The wiped creator of a large open room skipped a text before it knew of the room. On subscribing, it fetched the history of the servers that it knew. The join of that text's origin was in an older log, and arrived afterwards. Such an origin was assumed to need no fetch, but a message that is skipped need not wait for its origin's other logs | A server that recovers its own declaration of a subscription also fetches from the origins that it learns of later, as in a private room. That costs such a server one fetch for each later join |
| 52022687, rooms | Both users left a direct room, so the second leave had no recipient. Its server was restored to before it, invited the other user again, and then recovered the leave. An own exit cancels the comparison, so the other server never learned of it | The inviter passes on the records that omit the invitee, as in an invite-only room |

The fixes of the previous section caused neither. The second seed fails at 7b27eda too. The first passes there, but the assumption is older than those fixes.

## The campaigns at 7b27eda and 2b2a744

Each has 100,000 seeds: 30,000 default, 16,000 `--healthy`, 24,000 `--rooms` and 30,000 `--nets`. The first takes them from 40, 41, 42 and 43 million upwards, and the second from 50 to 53 million.
The first had seven failures. Six are fixed, and 40024395 passes only because the check was widened. The second also had seven:

| Seeds | Failure | State |
|---|---|---|
| 50016060 | A loop in a tree ran through a detached child, and was never detected | Fixed |
| 50000879; 52022687, rooms | See above | Fixed |
| 51010908, healthy | A delivery took 65 s against a bound of 39 s. The check used the server's new parent, while a slow earlier supplier still held its requests | **Open.** We did not decide whether the handover or the check is at fault |
| 53005246, 53008707, nets | Everything is delivered, but a net stays 23 or 35% busy. In both, a path between two stations is cut in one direction for good | **Open**, and traced no further |
| 53014146, nets | A station keeps a `missing_count` of 1. The likely cause is a join penalty of up to 16 hours, which keeps a lone station apart | **Open** |

Of 30,000 more seeds at dd61cb4, one failed. In 63076101, two coordinators could not hear each other, and a message was not delivered. The stations between them
spent every turn on a grant for the inferior one, and so never sent it the plan. Such a grant is now repeated only after a frame, and 20,000 `--nets` seeds pass. Seed 24390274 had looked
the same on an intermediate commit. It passes now, but we did not show that it had the same cause.

Two failures of intermediate commits are open too. In 24153485, beacons arrive in one direction only. In 32203966, a restored hub never calls one leaf, whose own keep-alive interval is about 10 hours at its share of 1 bps.

## Repeated test runs

At 7b27eda, ten runs in three fresh clones all passed, at a load of 50 to 90 on 32 cores. The one on 2 cores took 2,605 s. One run at 2b2a744 then lost a click in the
test of relations. With a press of 300 ms, 7 of 36 runs lose it, because the row moves by 40 pixels between `mousedown` and `mouseup`. With the keyboard, none of 36 does.
