# Loss recovery, failure detection and rate estimation

All figures are from the simulator, on tuning seeds, and from one run each unless a range is given. The text was
shortened so that an interim model coded it in about 122 bits.

## The problem

On `peak` (seed 1) the slowest 1% of deliveries took 46.0 s, of which 15.5 s was loss recovery. A resend needs the
reordering window (0.8 latencies), the frame that exposes the hole, the report and the resend itself. That is 2.8
latencies more than a normal hop, or 11 s on a 4 s link, and no timer can shorten it much.

## How it was measured

On `peak` a change to the link layer also changes which trees form, and that moved p99 by up to 5 s in either direction.
So the options were compared on *fixed-tree peak*: 100 servers, only the links of one shortest-path tree, rooms planned
for 45% utilization, 5 messages/s for 30 minutes. Without loss its p99 is 23.0 s. Three loss seeds of one design spread
over 0.5 to 0.7 s, so smaller differences mean nothing.

| Design | p95 | p99 | Loss recovery in the slowest 1% | Wire MB |
| --- | --- | --- | --- | --- |
| First protocol | 21.4 | 29.5 | 12.7 | 11.3 |
| Second tail probe, repeated loss report and requests that ride on data (measured together) | 21.2 | 28.4 | 11.4 | 11.6 |
| And parity as soon as the link is idle | 19.9 | 26.0 | 6.4 | 15.8 |
| Final design, three loss seeds | 19.8-20.0 | 26.1-26.6 | 7.2-7.9 | 15.8 |

Each of these is one change to the third row:

| Variant | p99 | Kept |
| --- | --- | --- |
| Parity waits one empty frame's time, or 0.3 latencies, to cover more frames | 27.1, 27.2 | No |
| Parity only below 50%, or 90%, utilization instead of 70% | 27.7, 26.2 | No |
| Parity also covers up to 4 frames that have parity already | 26.7 | No |
| Tail probe after 1.5 saturation intervals instead of 3 | 26.8 | 2, for `uplink` |
| Frames of at least 4 empty frames' length instead of 6 | 26.2 | No |
| Hole timer started by every empty frame (commit 566b6d9) | 26.9 | Started by parity frames only |

The hole timer was expected to be a clear gain and was not. On a full-duplex link a probe sent one reordering window
after the frame proves the loss just as early, and a timer that any acknowledgement starts excludes the earlier frames
from parity. Removing the second probe or the repeated report alone gave 26.9 and 26.0 against 26.9, so neither shows at
p99. They stay because a lost probe or report otherwise waits for an acknowledgement request, and they cost under 1% of the bytes.

## The cost of parity

Parity adds 36% to the wire bytes. It is sent only in idle airtime, but a message that arrives meanwhile waits: queueing
and serialization in the slowest 1% rose by 2.3 s while loss recovery fell by 5.0 s. It is off under a budget, on a link
that has shown no loss, and on half-duplex links.

On a lightly loaded link each frame is followed by the parity of itself and its predecessor, a convolutional code of rate
1/2. Both frames must be unacknowledged and still recoverable. Pairing a new frame with an acknowledged one would be a
copy, so an isolated frame gets a tail probe instead. Resends fell to about a third.

## Shared modems

On `uplink` (100 servers, 3 messages/s, seeds 1 and 2) p99 was 25.2 and 24.0 s. The trees vary between these runs, and
only the late tail probe is outside the noise.

| Change | Seed 1 | Seed 2 |
| --- | --- | --- |
| Tail probe after 1.5 saturation intervals instead of 3 | 24.2 | 25.1 |
| After 6 | 26.7 | 28.4 |
| Optional frames do not give way to data | 25.1 | 25.2 |
| Resends first | 24.8 | 25.3 |
| Links with full frames first | 24.2 | 26.1 |
| Requests after 20 intervals instead of 8 | 25.0 | 25.9 |
| Advisory records wait for a frame | 25.3 | 24.6 |

## Failure detection

The first protocol called a peer unresponsive when it *sent* the seventh request, so the last three had no time for an
answer, and its timeout ignored the other links of both shared modems. The verdict now follows the timeout of the last
request, and each end tells the other about its modem. A count of the verdicts in fault-free runs of `peak`, `uplink` and
`radio` at 100 servers found none. The `repairs` counter was still 0 to 11 in those runs, so the trees raise it too.

A request that overtakes an earlier frame used to be answered at once, with an acknowledgement that could not cover it.
The receiver now answers when the hole closes.

## Rate estimation

| Design | Result |
| --- | --- |
| Pace at the delivery rate after two late acknowledgements | A longer latency keeps every acknowledgement late, so the rate cannot recover |
| Accept the delay as latency if it stays flat after a reduction (commit 566b6d9) | Took its own standing queue for latency: 292 s of queue after a drop from 1,200 to 300 bps |
| Pause until the queue is empty, then resume and measure once | A lost request queued behind the new content: 263 s of queue at 25% loss |
| Stay paused, and take the shortest of three round trips | Under 30 s of queue and over 70% of the capacity, also with 25% loss |

The last three rows are from `cargo test -p thicket-core follows_unannounced_rate_drop`.

## Idle traffic

The busiest link of `idle` was 7.2% busy, although keep-alives account for about 1%. The rest was tree records, each
followed by a tail probe, a request and an acknowledgement. Without the probe and with a late request it was 4.7%.
Together with the damping of the trees it is 1.2% at 300 servers and 1.1% at 30. Without traffic, the `uplink` and `radio`
topologies use 1.4% and 1.6% at 30 servers. At 300 they used 3.6% and 4.4% between 2,100 and 4,200 s, after 9,352 and
3,126 parent moves since the start. Whether they fall below 2% later was not measured.

## A second attempt at the tail of `peak`

At 300 servers, loss recovery was 10 to 12 s of the 44 to 48 s of the slowest 1%, and half of the links that caused it were under 20%
busy. They carry a message toward the root, where its loss delays every member of the room, and an isolated frame has no partner for
parity. So such a frame was sent as two halves and their XOR, with one tag for all three (commit b3519c8, removed in 37d451d).

| Four seeds, 30 minutes of traffic | p50 | p99 | Loss recovery in the slowest 1% | Wire MB |
| --- | --- | --- | --- | --- |
| Without shards | 16.8 | 40.0 | 10.7 | 71.7 |
| Shards for frames under one latency of airtime | 17.1 | 39.4 | 7.6 | 74.3 |
| Under two latencies | 17.0 | 39.9 | 7.7 | 74.5 |
| The same, only on links under 25% busy | 17.0 | 39.5 | 7.1 | 74.0 |

The 3 s that recovery lost came back as the wait for the second shard and as queueing. Half a second was not worth 4% of the bytes and
datagrams that cannot be authenticated alone.

Ten other settings were each tried alone on the same seeds, and all gave a p99 between 39.9 and 40.5 s: parity for frames of up to 0.5 or
2 latencies, up to 55% or 90% utilization, or on links without loss; frames of 1.5 s or of 4.5 empty frames; tail probes after 0.7
intervals, or sooner after parity; and requests after 5 intervals. Propagation is 20 s of that tail and serialization 9 s, so the rest
is for the trees and the text model.

The rate estimator described above has been replaced; see [link-conditions.md](link-conditions.md).
