# The net protocol

All figures are from the simulator unless they say otherwise, on tuning seeds 21 to 32. `nets` is the 300-server scenario with 48
nets at 5 messages/s. "Reduced" keeps the nets of four or five of its twelve regions and moves the other camps' traffic to their
gateways; it runs three times faster, and its p99 is about 15 s lower. Differences under 5% are noise.

## The choice of design

The point-to-point protocol carried nothing on a net ([net-baselines.md](net-baselines.md)). A prototype had compared access
schemes before this work: random access in the uplink window collapsed at 5 messages/s, plain slots with a report in every cycle gave
a p99 of 157 to 162 s, and overlapping slots with parity gave 99 to 104 s. It had no routing and no keys, lost messages at some
restarts, and collapsed with one hidden station. This protocol keeps its cycle of a burst and slots, and differs in these points:

- **Any station can coordinate.** The prototype knew two feeders from the scenario. A real net may have none.
- **Streams carry statements about sequence numbers,** as links do, in place of a replay by time. That is what makes restarts and
  changes of parent lose nothing.
- **A plan holds for one cycle,** in place of a plan with a version and a shift. There is no state to get out of step.
- **A binary code over a sliding window.** The libraries for Reed-Solomon and RaptorQ code fixed blocks, and a block has to be closed
  before its parity can be sent. A sliding window repairs any unacknowledged loss with any repair symbol. It costs five extra symbols a
  repair. Where plain repetition is no longer than that, which is usual in a child's stream, the sender repeats.

## Turns and repair

A cycle lasts about `slots / (1 - load)`, and a message waits one cycle more for each lost frame. At 1,200 bps the slots take 11 s
and the load is 0.6, of which a third is repair. Both terms matter equally.

| Change | p99 of `nets`, s |
|---|---|
| First run, untuned | 167, worst server 615 |
| No parity in advance, repair on request only | 150 to 163 |
| No overlap | 144 to 157 |
| Overlap of 0.25 of a slot, in the order of the station list | 133 to 159 |
| The same with 0.5 or 0.7 | Collapse: 1,200 to 4,500 |
| Bursts of at most 20 s in place of 45 | 191 to 232 |
| Order by who hears whom, overlap 0.55 falling with the burst's length, longer base slots | 116 to 132 |
| The same with 0.65 | 123 to 351 |

On the reduced scenario, the ordered overlap alone took the mean of four seeds from 119 s to 105 s. With 0.7 it was 830 s: a modem
that waits for one full slot delays the next, and two waiting modems start together. For the same reason overlap after a slot with a
reported demand lost (121 s), and spare parity now stays out of the overlapped time.

These gained nothing, each alone: frames of 1,000 bits, whole spare frames in a repair, scaling repairs by the expected loss, scaling parity with
the number of stations, other powers for the frame size (0.15, 0.35), bursts of up to eight frames on slow nets, a report every 120 s,
and two repeats of each acknowledgement in place of three.

The worst server is always one of the 24 camps behind two nets, on 100 or 150 bps. A frame there has 24 symbols and a 23% header, the
offered load is two thirds of the burst, and repair needs the other third. One unlucky series of fades then costs three cycles of 65 s.
The mean p99 of the six worst servers fell from 283 s to 234 s with shorter slots on slow nets and the plan in fewer frames, mostly
from the slots. A reserve in each repair, with bursts of seven frames, left that mean at 231 s, and kept the worst server under 300 s on
seven of eight seeds in place of six, which is within the noise. Reading a stream out of order would help more, but items would then
have to do without the stream's tables.

## Bugs that looked like slowness

- Parity went before data, which starved the 100 bps nets.
- A child that lost a frame of repair symbols repeated only its new data, so a busy sender stayed undecodable for 300 s.
- A parent dropped a child after three lost reports, which happened about once in an hour among 260 children. The child's p99 was then
  470 s. The limit is now eight.
- A server without links counted as standalone, so none of its messages was ever marked as forwarded. It sent its whole history to each
  new parent.
- A new coordinator filled its whole burst with short frames for the clocks, and so could not hear another that had started too. One
  camp stayed alone for ten minutes.

## Lost deliveries

The fuzzer and `nets` itself found these. Each left a message undelivered, or delayed by six hours.

- A child that its parent had dropped still decoded the shared stream, and took answers that skipped its rooms as complete. The stream
  now says so before the first such answer.
- The periodic compaction forgot the coverage that a child's pending request needed, and nothing asked again.
- A header that was deferred stayed marked as queued when its live range restarted.
- A child answered a query once, and not with what it received later.
- A child that heard its parent, but was not heard, stayed its child for ever.
- A child waited for an overtaken header from a parent that had stopped pushing the log.
- A linked server took a server of its own subtree as its parent, and then claimed to supply every origin.
- A subscription left out the rooms of absent camps, for which a linked neighbour then waited for ever.
- A coordinator did not take a station as its parent because that station listened to its stream.
- A skipped range that arrived before the subscription was confirmed did not raise the log's length, so nothing requested it.
- A restarted server whose links never returned kept its saved subtree, and claimed to supply its own parent's messages.
- Only a child held the messages of a dead origin, and children never announced logs that were not behind them.
- Two groups that only a net joins both claimed the majority, since one had not heard of added camps, and neither attached to the other.
  The best path now needs a majority of the founding servers too. An identity in each frame would have cost about 10 bits.
- A wiped origin behind a link searched its group, but the group's station did not ask its parent on the net.
- A parent's query stopped at a child, although a server behind the child's links held the message.
- A restarted server waited for a parent before it dropped its saved subtree, in which that parent was.
- Each child that entered restarted a long message, which then never ended on a net with 30% loss.
- A coordinator with a small budget spent it on frames that were too short for the reply that it owed.
- With a cycle of 137 s, a hidden station alternated between two relays for ever, since the one that it had left still advertised a child.

A station that heard its only possible parent, but was not heard, asked to join in every cycle for ever, and filled up to 38% of the channel.
After a second failure it now asks only in its heartbeats.

## Takeover

`nets-relay-death`, worst window of the bystanders:

| Change | s |
|---|---|
| The new parent sends at once, and each child requests what it missed | 743 |
| It waits until the children have confirmed their sessions | 591, and 300 to 2,100 over seeds |
| Children keep early segments, so it waits only for their requests to join; a parent's requests go first; no history is sent again | 228 to 302 (reduced), with outliers to 2,281 |
| Orphans stay silent when they hear an unknown term | 200 to 398, one of eight at 728 |

The outliers were orphans that kept their old slots at the same period as the new cycle, and destroyed the same grants three times.
Detection after 1.5 intervals in place of 2.2 gave false takeovers in fades, and windows of up to 1,714 s.

## Hidden stations

Twelve Dire Wolf stations with a fifth of the pairs hidden, one message every 2 s for six minutes, and no other links. The p90 in
seconds over 12 to 20 topologies, without and with a kill of the busiest station:

| Design | Without | With |
|---|---|---|
| Plans repeat while a station is hidden, and any station that hears more takes over | 16 to 579, median 106; three runs collapsed | 74 to 1,088, median 468 |
| The coordinator names one successor; hidden stations share a relay and keep their requests open | 16 to 172 | 44 to 850, median 130 |
| Hidden stations have the last slots, and get the plan of the same cycle | 16 to 65, median 25 | 30 to 198, median 87 |
| The new term starts during the old burst | 16 to 51, median 25 | 38 to 178, median 75 |

Repeating plans had seemed necessary, since a relayed plan arrived a cycle late. Under load they changed in nearly every cycle anyway,
and the hidden station then transmitted over the others. With six stations the last design gives 10 to 55 s with the kill. With twelve,
about 30 s go to detection and two cycles of 17 s to the new keys and sessions, because each Dire Wolf frame costs 0.4 s of keying.

A log of every frame then showed that much of that time was avoidable. Median p90 with the kill, in seconds, over 32 topologies of twelve stations:

| Change, each added to the kept ones above it | Median | Kept |
|---|---|---|
| None | 82 | |
| The route is chosen before a term's first frame, which had advertised the dead parent. A station that has run for long takes a relay at once | 84 | Yes |
| A child counts each requested message at its full length in its demand | 78 | Yes |
| A parent tells a child the length of the child's log only if it is longer than the child has said. Every other child had answered each of those with a request | 67 | Yes |
| Stations that pass the key on get longer slots in the first two cycles | 64 | Yes |
| Longer first slots for all stations | 83 to 119, from 74 | No |
| A net counts as dead after one silent cycle | 77, from 84; one false takeover without a kill | No |
| A child's own backlog before its requests; a relay's stream to its parent first | 67 and 67, against 67 and 69 | No |
| Less or no parity in advance, which would need a measurement of each child's loss | 61 to 66, from 67 | No |

On 96 topologies the kept changes take the median from 76 to 59 s, and 44 still exceed 60 s. What remains is 30 s of detection, a cycle of 17 s
in which all stations join, and the burst that carries their backlog. A station that is hidden from the new coordinator needs two cycles more.

## Catch-up

In `nets-rejoin` a camp counts as a bystander again 600 s after it returns. A saturated 1,200 bps net delivers about 540 bit/s, since
each burst repairs the worst of eleven receivers, and live traffic takes 350 of them. Ten minutes of backlog therefore need 15 to 25
minutes, and the camp's new messages are held for much of that.

| Design | Bystander p99, s |
|---|---|
| Origins take turns, eight messages each | 366 to 844 |
| One origin at a time, those with a held message first; a returning station waits for the coordinator before it takes a relay | 212 to 309 |
| The same, with catch-up limited to 18 s of a burst in place of 25 | 190 to 231 |
| The same with 9 s | 202 to 372 |

Longer bursts (60 s) and a third of the stream for catch-up gained nothing. A second stream for catch-up, which only the returning
camp would have to receive, was not built. It would cut the repair on those bits from 30% to 15%, but live traffic would then pay
for its parity alone.

Once the other children no longer answered a returning camp's join with requests, seeds 21 to 24 had 192, 193, 201 and 190 s. Each of these was tried alone:

| Change | Bystander p99, s | Decision |
|---|---|---|
| Catch-up limited to 13 s | 196, 189, 197, 217 | No gain |
| Half a frame of parity in place of one; parity of 0.3 in place of 0.2 | 206, 194, 178, 182; 202, 178, 197, 207 | No gain |
| Overlap until a burst times the slots reaches 800 s, in place of 550 | 189, 180, 178, 191 | Rejected: `nets` seed 23 went from 117 to 140 s |
| The same with 1,100 s | 202, 304, 215, 216 | Rejected |

## Where the bits go

On the 1,200 bps nets of seed 21, a cycle lasts 27 s. The coordinator sends 360 bit/s of data, 246 of repair and 101 of frame headers. A live message
takes 116 bits of text and 29.5 of header. An adaptive arithmetic code for that header would save about 5 bits, computed from the log, and was not built.

The scenarios use the same 40 user names at every camp. With 12,000 distinct names of 12 characters, from a cold start, seeds 21 and 22 give:

| | Header bits on links | p99 of `peak`, s | p99 of `nets`, s |
|---|---|---|---|
| One table of names for each session | 69.8, 68.6 | 44.8, 38.2 | 184, 167 |
| Indexes by origin, which is kept | 65.6, 64.4 | 44.1, 37.7 | 184, 161 |

In the first hour most of the cost is spelling each name once. An index then takes 10 bits where it took up to 24. A net forgets its names whenever a child
enters its stream, so names that outlive a session are the next thing to build.

## Nets that never became idle

About one fuzz seed in a thousand had delivered everything without becoming idle, and we had put that down to 30% loss. A count of each station's parents, paths and terms
in the last hours of a run showed separate faults, two of which also occur in `nets`. The seeds are those of `sim fuzz --nets`, on builds between 0d93f33 and this fix.

| Seeds | Cause | Fix |
|---|---|---|
| 23005063 | An idle burst was too short for the plan and one reply. The frame collided with the first slot, in which an orphan then transmitted in every cycle | An idle burst is as long as a slot |
| 24126152 | The same loop through the last slot, whose station's clock was late | A long-standing orphan leaves out every third turn |
| 23000371, 23002520, 23006252 | Two stations that had both lost two plans confirmed each other, and one took over before the coordinator could answer | Each recent false alarm but the first adds a timeout |
| 24061387, 24065182, 24081221 | A relay and its follower, which become orphans together, confirmed each other | They no longer count for each other |
| `nets` seed 24, worst server 643 s | The first plan of an idle net was sent once. Stations that lost it expected one in each cycle, and took over | It is sent three times |
| `nets` seed 25, worst server 872 s | After a fade of two minutes a station joined the second feeder, which transmitted all traffic again | It waits twice as long while others hear the coordinator |
| 23000231 | On a net of two, a parent's interval was longer than its heartbeat's, so one lost frame ended the session | The shorter interval applies |
| 24038371, 24038551, 24066804 | A child acknowledges once. If that was lost on an idle slow net, eight "missed reports" passed before its next heartbeat | Only intervals with new symbols count |
| 24010715, 24010271, 24010023 | Corrupted frames caused key requests, and every station answered with the key that the requester had | A request names the term that it follows |

The campaigns for those fixes also found lost deliveries, about one in 5,000 seeds:

| Seeds | Cause | Fix |
|---|---|---|
| 24001116, 24017735 | A sender ended a live range silently, and its receivers waited for ever for an overtaken number | The end is announced |
| 24005581 | A child had requested messages before it became their supplier. Its parent took that for the origin's search, and only queried, which does not travel toward the origin | A supplier fetches what its parent queries |
| 24008152 | A live answer for other children ended a supplier's only request for a wiped origin's message | The request is repeated |
| 23003611 | An open request seemed to cover numbers that the sender defers, so `missing_count` stayed | Those are requested by number |
| 24169259 | A requested long message looks like a live one, so the numbers before it counted as overtaken | Not after the live range has ended |
| 24173733, 24185544 | A delayed request to join made the parent accept a child again at a later position, and the child lacked the symbols between for ever | The child starts a new session |
| 24243159 | A relay's header filled its slot, and its last message was too short to raise its demand | The demand counts that header |
| 43012392, 43020368 | With 4 s of latency, a relayed plan arrived after the hidden station's slot, in every cycle of a busy net | That slot waits for the plan |
| 24426969 | A restored origin and its parent each took a lost message for overtaken in the other's stream | A supplier requests such numbers |
| 24401679, 24414279 | A length was announced to a child with an open request, while the numbers below it stayed deferred | The announcement flushes them |
| 24394185, a frame one byte over the MTU | A frame may end in the guard time, where the plan's phase had a longer code than was reserved | The reserve covers the latest end |
| 24633830, 43014055 | Without carrier sense, a hidden station's old slot destroyed each long frame in which its relay passed on a new plan | A relay's first frame fits its old slot, as the coordinator's does |
| 24029375 | A station advertised a parent that could not hear it, so its children never sought the working path | It withdraws the path, and tries failed parents in turn |
| 24023676, 24034959 | A small budget's bucket held one symbol more than a header | It holds a whole frame |
| 23012571, 24079915 | Starvation: the reserve of each repair filled frames of five symbols, and a relay got one frame a cycle | The reserve is at most half a frame, and slots get what the burst leaves |

## The adaptive model on nets

Each item passes through the arithmetic coder of the links, and ends its own code, so that a symbol can be padded after any item. Together with the fixes above:

| Mean, s | Before | After |
|---|---|---|
| `nets` p99, seeds 21 to 36. The fixes alone gave 115 | 115 | 110 |
| The same with 12,000 synthetic user names, seeds 21 to 24 | 140 | 118 |
| `nets-rejoin` bystander p99, seeds 21 to 24 | 187 | 176 |

The last column includes the same model on the links that feed the nets.

## A second copy of a child's frame

Half of the slowest percent waits for a child's lost frame, which delays all 200 receivers by a cycle. The mean p99 of seeds 21 to 28 was 114 s.

| Design | p99, s |
|---|---|
| A repeated frame is sent twice in its slot | 113 |
| Every frame with data is sent twice | 116 |
| That, with an overlap of 0.45 | 118 |
| That, with a report every 150 s in place of 60 | 114 |

The copies cause as many collisions as they save losses, so none was kept.
