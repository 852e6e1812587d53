# Links that are not as configured

Fades, bit errors, wrong rates, collisions and long budgets. All figures are from the simulator, on tuning seeds, one run each unless
a count is given. *Short* runs have 30 minutes of traffic; a figure over several seeds is a geometric mean.

## The deadlock behind the livelocks

We expected the slow link and the collisions to fail because of timeouts that were too short. A test with 25% loss showed a second
cause. A header listed about 80 bits of losses and acknowledged only up to the first loss that it omitted. A loss left the list once
the peer had acknowledged a frame that listed it. With both lists full, each end waited for an acknowledgement that the other could
not give. Version 6 hid this by ending the session after three minutes; once sessions lasted 15 minutes, the link stood still.

Losses are now coded as runs, which bounds the list at 240 bits, and none is omitted. A fade is one run.

## Probes that cannot end a session

| Option | Verdict |
| --- | --- |
| Repeat the last probe's datagram | The receiver must answer replays, and stale acknowledgements make the 7-bit number ambiguous. Not built |
| A second number space for probes | Needs an order between the two spaces. Not built |
| Space the probes by 4% of the silence, and pause after each frame beyond 104 unresolved ones | About 100 probes last 900 s. No change to the wire. Kept |

Alone this does little, because the trees still left every silent link: short `long-fades` at 100 servers went from 738 and 410 s to
459 and 422 s, and its sessions from 423 and 416 to 397 and 398, the number without fades.

## The real rate

Round trips mix the queue in the other direction, the wait for holes, and twice the jitter, so the old estimator needed a queue of
over 10 s, and returned to the configured rate at 15% an acknowledgement. Answers now carry the arrival time of one frame, for 3
bytes. The rate follows in closed form, as the fastest run of frames that ends with that one.

| Short `slow-links` | p99 before | After | Overflows before | After |
| --- | --- | --- | --- | --- |
| 100 servers, seeds 1 and 2 | 240, 304 | 50, 44 | 4,538; 4,184 | 304; 642 |
| 300 servers, seed 1 | 319 | 43 | 7,677 | 1,143 |

What went wrong on the way, in the tests of two links:

| Design | Failure | Correction |
| --- | --- | --- |
| Every late frame corrects the rate | After a latency rise from 1 to 6 s the jitter looked like a queue, and 1,200 bps fell to 170 | Two late frames in a row; no more than 40% below the last verified rate without a pause; jitter scales with the added latency |
| The shortest delay is the clock offset | It includes that frame's airtime at the low rate, so single frames "proved" twice the real rate | Add that airtime back |
| Raise by 2%, growing by half in each step | Overshot by 30 to 65% | 0.5%, growing by 30%, and only on evidence from after the last step |
| Probe as usual during the pause | Probes and answers took over 100% of the link, so the queue stayed | One probe for each timeout |
| The rate doubles each hour, always | An idle link forgot its rate and advertised each change (3 of 1,200 fuzz seeds) | Only with traffic |
| Allow for all of the peer's turns in a round trip | On a half-duplex link at a quarter of its rate, loss reports kept a queue of 250 s for ever (fuzz seed 6244) | Allow for half, and limit empty frames after two long round trips |

## Frame length

Bins by length need exploration, and one bit error rate alone takes flat loss for bit errors. So the estimator keeps the likelihood
of 70 pairs of both rates. A fade must not count, and telling a fade from a run of long frames at 86% loss is hard. Sampling only the
frames whose predecessor arrived avoids the question.

| Short `bit-errors` | p99 before | After | Refused before | After |
| --- | --- | --- | --- | --- |
| 100 servers, seeds 1 and 2 | 2,039; 2,087 | 86; 106 | 631; 3,970 | 0; 0 |
| 300 servers, seed 1 | 2,490 | 73 | 2,415 | 0 |

With a prior of 2 nats, one lost long frame cut the frames to 48 bytes; it is now 4. The model alone would need about 47 losses to
get under a modem's truncation at 126 bytes, so a bisection handles hard limits.

## Collisions

Random probe intervals alone let a probe through, after which both stations sent their backlog and collided again. They now
alternate. The first trigger, two runs of lost frames of any kind, also fired on idle radios that faded twice: short `radio` at 100
servers had a p99 of 442 s over 12 seeds, and 403 s over 11 of them without it. Only lost content counts now. A station's wait must
come from the MTU and not from its own fitted length, and the losses from collisions must be forgotten, or frames stay at 48 bytes.

## The overlapping rate controls

Each was switched off alone, in version 6, on ten seeds.

| Control | Scenario | p99 with | Without | Verdict |
| --- | --- | --- | --- | --- |
| Pause for the queue of a half-duplex link | Short `radio`, 100 servers | 400 | 394 | Deleted |
| Pause of a shared modem for its transmit queue | The same | 400 | 417 | Deleted; runs differ by 15% |
| Share of the peer's modem | The same | 400 | 391 | |
| | Short `uplink`, 300 servers | 34.5 | 34.5 | |
| | Short `uplink`, 100 servers at 12 messages/s (version 7) | 239; 9 overflows | 288; 3,462 overflows, 10% fewer refusals | Kept |
| | `contact-windows`, 4 seeds (version 7) | 5,024 overflows | 114,135 overflows | |
| The peer's frame interval | Short `uplink`, 300 servers | 34.5; 58.8 MB; 557 overflows | 33.4; 63.0 MB; 869 overflows | Kept for the 7% of bytes, which a metered modem pays for |

## Allowances

| Question | Options | Choice |
| --- | --- | --- |
| Which clock ages the ledger? | The wall clock can step. Running time alone gives a camp with 4 hours of power a sixth of its budget | Running time, advanced by the age that a neighbour reports |
| What do neighbours record? | Metering what arrives misses lost frames, and a modem needs the sum from all neighbours. A bare "your record is stale" leaves only the assumption that all is spent | A bound on the total, announced ahead of the spending, so that any one neighbour suffices |
| How is the question asked? | A request costs a round trip, and a handshake message has no room in 48 bytes | The answer comes unasked, in the batch of the `Hello` |

`metered` went from a p99 of 14,411 s to 36.3 and 36.5 s on seeds 1 and 2, with nothing refused. The first version charged
acknowledgements to the pacing bucket without a bound, which held messages for 2.6 days after the budget had come back. A tail probe
and a later request made up about a third of the cost of an isolated message, so under an allowance the message carries the request.

### When every allowance runs out

The tests had one metered node. With 100 kB in 2 hours on every modem of `metered` with 20 or 40 servers, at 2 messages/s, the budgets held but the federation never
recovered: after 4.6 days, 77% of the deliveries were missing, and text was 0.2% of the bytes. Only messages were paced. Records and acknowledgements took each hub from
79% to 91% within minutes, the hub fell silent for the rest of the window, its sessions ended, and the next window's bytes went into starting them again.

| 20 servers, seed 22 | Sends accepted | All delivered after |
| --- | --- | --- |
| Only messages are paced | 2,900 | Never; 61% missing after 44,200 s |
| All frames but urgent ones are paced to stay under 90%, 86% or 80%, with a burst of 75 s | 3,475; 3,703; 4,359 | 26,880; 31,080; 33,270 s |
| Under 83%, with a burst of 2% of the budget | 5,015 | 47,710 s |
| That, and peers are told and wait for 2, **8** or 32 frames longer | 2,210; **2,196**; 1,973 | 17,610; **20,730**; 18,070 s |

The burst is in bytes so that a server which restarts late in its window can open its sessions at once. Pacing alone moved the fault: peers took a paced node for
dead, which caused 2,625 repairs here, and made a star's roots flip for ever in 1 of 1,200 fuzz seeds (3000842). With the longer timeouts there are 575, 160 and 35 repairs. That seed passes
with 2 and 8, and does not settle with 32. With 400 kB, which runs out without a collapse, the p99 went from 7,632 to 6,892 s and the repairs from 597 to 0.

The longer timeouts made an origin declare a gap while its query still waited for the allowance, so that time no longer counts. Two faults remain when nearly every
allowance is spent. A hub with 19 links still loses sessions. And a query that waits at a relay is invisible to the origin: with 16 node faults among 40 such servers,
seeds 21 to 23 delivered everything within the budgets, but declared 12, 106 and 40 messages lost that another server held (130 on seed 22 before).

## Later results

Counting the resends of a lossy link as latency in the choice of a parent took `bit-errors` from 68 to 60 s over 4 seeds. Faster
retries and keep-alives gained nothing on `long-fades` over 6 seeds.

`radio` with 100 servers has a p99 of about 480 s over 32 seeds, against 413 s at 574a35f. About 5% comes from the timestamps and the
loss fit. The wait for order also rose from 11 to 15 s, and control traffic by 15%. This was not resolved.
