# Coding item headers

All figures are from the simulator, with 300 servers and tuning seeds, one run a seed.

## The problem

At 11 messages/s on `peak`, the links into the slowest groups are full. We logged every frame, record and item of seed 22, and ranked the links of up to 600 bps by their share of text.

| Bits a message | Fullest 12 links | Next 28 | Fullest 12 at 5 messages/s |
|---|---|---|---|
| Text and its length | 117.6 | 117.5 | 117.7 |
| Item headers and filtered ranges | 30.7 | 31.8 | 28.7 |
| Frame number, flags, padding and tag | 10.4 | 13.1 | 49.9 |
| Modem overhead | 6.0 | 7.4 | 28.3 |
| Resends | 3.4 | 4.3 | 4.1 |
| Control records; of which `Congestion`, `Summary` | 1.5; 1.1, 0.0 | 2.7; 1.4, 0.4 | 0.1 |
| Acknowledgements | 1.0 | 1.3 | 5.0 |
| Hints | 0.7 | 0.6 | 5.4 |
| Parity | 0.1 | 0.5 | 10.9 |
| Idle, with the pacing margin | 0.8 | 1.3 | 23.4 |
| Total | 172.2 | 180.7 | 273.4 |

Filtered ranges were 0.4 to 0.7 of the header bits, and no other record took over 0.1. Within runs of full frames, a link was idle for 0.2% of the time, and frame overhead
was at its floor of 7.5%. So only the header was both large and avoidable. Replaying the log of the fullest 20 links through adaptive counts gave:

| Field | Stream | User | Clock | Room | Start | Skipped | Minute | Type | Urgent |
|---|---|---|---|---|---|---|---|---|---|
| Prefix code | 8.3 | 5.4 | 4.2 | 4.1 | 3.4 | 2.3 | 1.3 | 1.1 | 1.0 |
| Adaptive | 6.8 | 4.5 | 2.8, with an exact reference | 3.3 | Not replayed | 2.2 | 0.7 | 0.1 | 0.3 |

## The design

[capacity.md](capacity.md) had rejected an adaptive coder because both ends need the same model despite loss. The link already gives each frame a final verdict, so that takes only
an epoch, and one bit in the frames that announce a new minute. The prefix codes stay, and each of their bits is coded in the context of the bits before it. A new session is
thus about as good as before, and no table is fitted to a workload.

Each row adds to the one before. The p99 is the mean of seeds 21 to 26, at 11 messages/s with 30 minutes of traffic. Equivalent settings differ by 0.3 s at 5 messages/s, and by 10% at 11.

| Change | Text and header bits at 5/s, seed 22 | At 11/s | p99 at 5/s | At 11/s | Header bits with distinct names |
|---|---|---|---|---|---|
| None | About 147 | 149.1 | 36.2 | 161 | 51.3 |
| The adaptive coder | 142.0 | 144.3 | 35.5 | 149 | 37.2 |
| Priors, clocks as differences within a frame, and a name's letters by the class of the previous one | | 143.8 | | 147 | 34.4 |
| No length for a frame's last payload | 136.0 | 138.3, over an hour | 35.1 | 145 | 34.3 |

A frame's own bits rose by about 4, for the end of the code and the terminator. The distinct names of the test alternate consonants and vowels, which flatters the context of the third row.
Real names were not measured.

| Scenario | Seeds | Mean p99 before | After |
|---|---|---|---|
| `peak` with 12,000 distinct names; with 40 | 21-24 | 38.4; 35.9 | 36.1; 34.9 |
| `radio` | 21-26 | 431 | 335 |
| `uplink` | 21-23 | 28.1 | 27.8 |
| `bit-errors` | 21-28 | 55.1 | 53.2 |
| `long-fades` | 21-23 | 158 | 157 |
| `overload`, which also accepts 2% more | 21-23 | 75 | 68 |

An hour at 11 messages/s, as the p99 and the worst server's. The second row is 54ab3b0, which also has small changes to admission.

| | Seed 21 | 22 | 23 | 24 | 25 | 26 |
|---|---|---|---|---|---|---|
| Before | 190/1,004, 2 refused | 241/1,790 | 97/212 | 112/270 | 150/507 | 155/371 |
| After | 116/416 | 142/914 | 83/198 | 93/194 | 142/894 | 103/276 |

Models in hash maps, two for each end, added over 100 bytes a log in the test of a long session's memory. They are now sorted slices of bytes, and the older one is freed.

## Full frames on a link with bit errors

The worst server of `bit-errors` seed 22 rose from 189 to 1,989 s. Its only link has 100 bps. A few early losses built a queue, the queue made the frames full, and six of seven of those
were lost. Only a frame after a delivered one was a sample for the loss estimate, so the frames stayed full for 15 minutes. A frame of 10 s or more is now always a sample.

On that link alone, over 399 seeds, the median p99 went from 166 to 159 s and the 90th percentile from 276 to 243 s. Seeds over 400 s fell from 9 to 5, but the worst stayed at 1,619 s, and was not
traced. The mean p99 of `bit-errors` (eight seeds) and of `long-fades` (four) did not change.

## What gained nothing

| Change | Result | Compared with |
|---|---|---|
| Other priors; halving counts at 100 or 1,000 | 25.7 to 26.1 header bits | 25.9 at 255 |
| Seven windows for starts and clocks, fitted by search (computed, not built) | At most 0.25 bits | |
| Frames full from a backlog of 5 s, and parity only under 55% utilization | p99 146 at 11/s | 147 |
| Packing the end of a frame for the shorter headers | 148 | 145 |
| A second tail probe on every link | 35.4 at 5/s | 35.1 |
| Parity before any loss is seen | 35.2 | 35.1 |
| Both, frames of 4.5 empty ones, and parity for 30% longer frames | 35.4 | 35.1 |
| Both, probes after 0.6 saturation intervals, and loss reports in a frame of one item; four seeds | 35.2 | 35.4 |
| 40% of the allowance for hints | 35.0 | 35.1 |

Sorting a full frame's items was estimated at one further bit a message, coding the room among its origin's rooms at 0.4, and a second reference for starts at 0.3. None was built.

## What remains of the tail

At 5 messages/s, the slowest 1% of seed 21 take 45.0 s: 17.4 of propagation, 10.5 of serialization, 5.0 of queueing, 10.1 of loss recovery and 1.9 of order. On thin links toward a root, a resend
leaves a median of 12.6 s after the lost frame, and 18 s at the 90th percentile. In the traces that is the frame, the probe and its delay, the peer's frame in progress, its report, and two latencies.
