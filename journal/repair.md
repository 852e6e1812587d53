# Repair under load

All figures are single runs in the simulator, on tuning seeds of the acceptance presets. The worst window's p99 varies by about
30 s between equivalent builds, and by over 100 s on seed 4. Other parts of the protocol changed between some rows.

## Scoped requests and `Skipped`, measured alone

The rows further down added several changes at once. These remove one each, as means over `relay-death` seeds 1 to 10:

| Variant | Bystanders' p99 | Their worst window | Decision |
|---|---|---|---|
| Both | 62.7 | 141.6 | |
| Without scoped requests | 63.7 | 136.6 | Deleted. They also gained nothing on `peak` (39.3 against 39.9 s), `uplink` or `radio`, seeds 1 to 4 |
| Without `Skipped` | 65.1 | 152.9 | Kept. It is better on 8 of the 10 seeds |

A relay that gains a second child can therefore fetch old messages of the first child's rooms again. The detours at the end of this entry are
[deleted](gaps.md#the-bounded-wait) too.

## The problem

After a gateway's death, the worst 5 minutes had a bystander p99 of up to 372 s. The limit is about 60 s: 20 s to detect the
death on a fast link, a `Verify` and a `Graft` through the root, and the path itself. We logged each arrival and each control
record. On links whose queue exceeded 20 s, control records took 13 to 28% of the bits, and 15 to 20% of the messages were needed
by no server beyond the link. About half of the slow deliveries had arrived in time and were held.

## Relay death

The worst window's bystander p99, in seconds. Each row includes those above it, unless it says otherwise.

| Change | Seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Start | 149 | 368 | 135 | 372 | 240 | 140 |
| Scoped requests | 154 | 342 | 137 | 443 | 189 | 184 |
| Only recent messages are repairs; a relay does not fetch what its child holds | 160 | 318 | 134 | 362 | 236 | 137 |
| A `NameDigest` at every graft ([scale.md](scale.md)) | 156 | 196 | 65 | 234 | 162 | 154 |
| Failure notices; slow nodes claim a lost root later | 170 | 176 | 61 | 187 | 158 | 187 |
| A lane can wait as a repair and as catch-up at once | 142 | 206 | | 208 | 159 | 176 |
| The same with a proportional queue feedback and no damping below 15% of servers (dropped) | 137 | 216 | | 222 | 135 | 144 |
| Silence always goes ahead of live messages | 136 | 167 | | 164 | 123 | 107 |
| The same with live queues ordered by send time (dropped) | 138 | 170 | | 127 | 132 | 128 |
| Recent messages of rooms that a `Graft` adds are live | 157 | 160 | 110 | 210 | 136 | 127 |
| The same with all three dropped options, and 10% more moves | 123 | 154 | 113 | 183 | 147 | 148 |
| `Skipped`, and the cost curve of [radio.md](radio.md) | 129 | 178 | 120 | 342 | 132 | 105 |
| Messages toward the root go first | 130 | 172 | 63 | 207 | 145 | 110 |
| Partial `Covered` records and silence wait | 138 | 163 | 96 | 148 | 144 | 105 |
| The lead is limited to an origin's share; requests bridge gaps of 16 | | 158 | | 160 | 148 | 109 |

Commit `000cb99` has the three dropped options.

- **Old messages that nobody needs** had two causes. A relay that fetched history for one new descendant asked for its whole subtree's
  rooms, and each ancestor widened the request again. Scopes removed 40% of these messages. We guessed that moves caused the rest.
  A test written for scopes failed and showed the real cause: an open request starts hours back, behind deferred silence, so a `Graft`
  that adds a room releases that room's history. `Skipped` cut the test's 20 needless messages to the 2 that were under 3 minutes old,
  which it sends by design. The test, not yet landed, was then changed to cut the link 200 s later, so it covered only older messages; the audit had the first timing restored as a second case. Neither change moved p99 alone.
- **Held messages.** Two thirds were released by silence, not by a message. Behind a 15 s queue, repairs got one item in each
  frame of the catch-up guarantee, and an item of silence is 22 bits.
- **Precision cost more than it saved.** Leaving out what a child holds split requests into single numbers. One 600 bps link carried
  2,725 such `Want` records and 2,049 `Covered` in 9 minutes, 36% of its rate. Requests now bridge the gaps.
- **The lead toward the root** first applied to every message. The fairness test failed, since a noisy origin then starved quiet ones
  whose trees descend over the same link.
- **A partial `Covered` that waits** for earlier numbers waited for ever if those were a gap. The audit found it; it now has a timeout.
- **Failure notices** were measured only together with the election delay. Thin links now give up after 40 to 80 s.

What remains is a group of 5 to 20 camps that loses its gateway. The backlog of the outage drains through two or three thin
links for 200 to 300 s, while each camp changes parents several times. On seed 4 such a group needs 70% of the links that it has left.
Refusals rose from 0 to 212 a run to 15 to 340, nearly all in regional rooms of 10 to 20 servers with a quarter of their members
delayed. The backlog that used to be catch-up is now a live queue, which admission sees.

Not built: a lower priority for the rooms that a relay fetches only for a child that has fallen behind.

### Stalls in place of orphans

A trace of seed 2 showed the camps behind a dead gateway dropping their root in 15 trees, and then exchanging `Verify`, `Root` and requests in both
directions for two minutes. We guessed that treating the death as a [stall](fades.md), with the root kept, would be quicker. Seeds 2 to 5, raw bodies of the coded length:

| The dead link stays in the trees for | Worst window |
|---|---|
| No time (kept) | 148, 108, 120, 114 |
| 70 s | 150, 106, 121, 109 |
| 150 s | 124, 117, 120, 127 |
| 400 s | 150, 106, 128, 162 |

It was not. Either way each tree must be requested log by log over 100 to 300 bps links, about 600 bits a tree and hop, while those links also carry a backlog.

Noticing a silence after 12 missing messages, and leaving after 8 s, gave 109, 158, 126, 110 and 122 s on seeds 1 to 5, against 139, 166, 125, 126 and 118 s.
Leaving after 3 s gave 126, 140, 108, 178 and 120 s. That is within the noise and doubles the repairs, so it was not kept.

### Failure notices, alone

They were deleted after this comparison on `relay-death` with 100 servers. Each cell is the bystanders' worst window in seconds.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | Mean |
|---|---|---|---|---|---|---|---|---|---|---|---|
| With notices | 132 | 286 | 189 | 231 | 582 | 98 | 407 | 121 | 590 | 140 | 278 |
| Without | 128 | 237 | 143 | 175 | 557 | 123 | 283 | 125 | 318 | 170 | 226 |

## The first minutes of a rejoin

Live p99 to the returned region was 182 to 334 s, almost all from the first 10 minutes. Four fifths of what crossed its full links
then was over 10 minutes old. A relay that keeps up with its supplier is never more than 24 numbers behind, so it sent the whole
backlog on as repairs, which the next hop queued as live. A message's age now decides.

These runs keep only the region and the gateways. Each cell is the live p99 to the region, and the longest catch-up.

| Change | Seed 1 | 3 | 4 |
|---|---|---|---|
| With scoped requests | 136, 6,553 | 143, 6,735 | 99, 7,364 |
| Only recent messages are repairs | 79, 6,200 | 106, 6,828 | 93, 7,259 |
| Digests and failure notices | 72, 6,270 | 95, 6,966 | 87, 6,686 |
| The same, children inherit 0.6 of the backlog's cost (dropped) | 130, 6,159 | 149, 6,717 | 94, 7,024 |
| The same, no damping below 15% of servers (dropped) | 65, 6,137 | 85, 6,736 | 83, 7,640 |
| A second of catch-up costs 0.1 s instead of 0.04 s | 82, 5,665 | 104, 6,785 | 92, 6,323 |
| All changes for relay death but the last | 116, 6,157 | 120, 6,478 | 94, 6,631 |
| Requests bridge gaps | 88, 5,886 | | |

Commit `4c148a4` treats only the last 3 minutes behind a backlog as live. A message that waited longer and was then requested from
another parent became catch-up, and live p99 over the first 10 minutes rose from 217 to 318 s.

Catch-up takes 1.5 to 1.8 times its limit because the limit is for one cut. A camp's thin links are idle a fifth of the time or more,
while the neighbours behind them still wait for the same messages.

## Urgent messages

On `peak`, urgent p99 was up to 0.8 s above that of all messages, since urgent ones go mostly to the largest rooms and queues are
short. Each cell is the p99 of all and of urgent messages.

| For frames with an urgent message or a resend | Seed 1 | 2 | 3 |
|---|---|---|---|
| Nothing | 38.7, 39.2 | 38.7, 38.8 | 41.9, 42.7 |
| Parity on busy links too | 38.5, 38.3 | 39.0, 39.0 | 41.6, 42.6 |
| And on links 3 times slower | 38.7, 39.2 | 39.4, 39.3 | 41.1, 40.9 |
| And the frame ends early | 38.3, 37.1 | 38.6, 37.9 | 40.6, 39.2 |
| But not behind a queue of 3 s | 38.2, 37.0 | 39.2, 39.4 | 40.1, 39.5 |
| But not behind a queue of 8 s (kept) | 38.4, 37.2 | 38.8, 37.3 | 41.0, 39.6 |

Six changes to the weights of the parent's cost, and 32 trees, each moved p99 by at most 1.3 s, and were not kept.

## A frame in flight at a disk loss

A node sends a message and is wiped, the frame arrives, and the node fetches the message back over the same link. Counted by arrival,
that is two crossings since the loss. It happened in 15 of 20 runs of `chaos --rate 1`.

The receiver now withholds the last messages of the old session, and both ends avoid the link in that tree. On seeds 1 to 10 the
count by arrival then found nothing. The detour saves no airtime, and delays one origin's history at one node by a minute or more.
On `chaos` seed 14 at full rate, a restored node's detour was a 300 bps link, and it returned to its old parent before that link had reached
the message. A renewed request now starts another detour. A run of 50 real processes before that change had one such crossing,
with a 150 bps detour. One run after it, at 8 times real speed, had none.
On `chaos` seed 13, a wiped root had assigned its `Fetch` to the withholding child, although three others held the message, and waited out the
timeout. It now withdraws that `Fetch` and asks another child.
A node with one link has no detour, so there the two promises conflict, and the message returned after 240 s.

### Two causes that remained

The outside checker still counted second crossings on `chaos` at full rate: one on seed 1, three on seed 3 and two on seed 12. Our
checker saw none, because it did not count the arrival of a frame that was offered before the loss.

For seed 12 we guessed a single detour that was too slow. The protocol log showed more. A hub was restored while one message
was in flight on six of its links. It learned of each only by grafting there and receiving `Avoid`, and its third parent was a
150 bps leaf, to which it took its whole subtree. It stayed there for over 240 s. The neighbours that had supplied the messages
were never asked for a `Fetch`.

| Option | Decision |
|---|---|
| A longer timeout | Not built: a node cannot move below its own child, and the subtree stays on the slow link for longer |
| The upstream neighbour offers its last messages in each new session | Not built: it costs bytes at every restart |
| The supplier sends `Withheld`, and the requester seeks the message on all its links | Built. `Avoid` follows only after 60 s without a `Fetch`, and `Resume` after a timeout, at first 300 s, or at once if every link withholds |

The test `detour_is_renewed_when_withdrawn_request_is_renewed` required the parent changes that no longer occur. Its replacement has the same
scenario, and requires that the message arrives over the slow link and never over the used one. The old protocol fails it.

On seeds 1 and 3 the receiver was killed while the sender was down, which erases its last arrivals. That is inferred from the fault schedules.
`Withheld` does not address that: seed 1 passes
by chance, and seed 3 keeps its three. Each link's last arrivals are now saved with their messages, which removed those three.

Seed 2 then had one: a wiped origin's own message returned after 509 s. None of its five other neighbours held the message. With a timeout of
1,000 s, the same run brought it to one of them after 529 s and to the origin after 621 s. The timeout is therefore 900 s. A node without any detour now
waits that long. The longer wait alone made an origin declare such a message lost, so the search for a gap starts again while one is withheld.
An audit then showed that sessions shorter than the timeout withheld a message for as long as they recurred, 33,000 s in its test. The supplier now
saves a count, and gives up after three sessions. The same audit found that the saved list was keyed by a link index that roster updates change, and
was not saved when it shrank.

An arrival used to count as possibly in flight for one acknowledgement timeout. On fuzz seed 20286, frames waited two minutes in a degraded modem, so the
first ones were forgotten. An arrival is now forgotten only when the peer acknowledges a frame that was sent after it, which needs no estimate.

Restarting the search adds the 900 s to the 1,200 s of a real gap, and one audit run reached its convergence timeout. In 2da3b60 the search ignored
only the withheld messages. That was wrong and is reverted: their arrival no longer counted as progress, so messages queued behind them were declared lost.
The next audit also showed that an origin did not learn of a message that was withheld from its wiped relay. The `Pending` record now tells it.
A third audit found the same false gap without any detour, for 6,000 bytes over two 100 bps hops, so each fragment of a sought message now counts too.
A fourth found it for a message that was queued behind other history, so an outstanding `Fetch` also counts, for up to 6 hours.
All of these were then replaced; see [gaps.md](gaps.md).

Saving the arrivals, together with the tree labels, raised the simulator's run time on `peak` seed 12 from 64.2 / 61.6 / 63.8 s (42eeb7e)
to 68.8 / 67.0 / 64.3 s (3cc8254), in alternating runs on an idle machine.

An arrival that was unconfirmed when its session ended is remembered until 256 others replace it. That failed `sim fuzz --rooms --seed 3452`: one
neighbour was killed 1.5 s after an arrival, 107 s before the origin's wipe, and the message was in flight to the other. Both withheld it, the origin
sent `Resume` to both, and it returned over the link on which it was in flight.

| Option | Decision |
|---|---|
| Forget the arrivals when a later session has the same incarnation | Not built, though it was the plan: it fails if the sender restarted in between |
| Ask at each session start whether the peer still holds them | Not built: about 17 bytes a message at every restart, and no help if the neighbour stays down until the wipe |
| `Withheld` carries the arrival's age, and only the earliest is resumed | Built. If any arrival preceded the loss, the earliest did |

**Open.** A wipe a day after such an arrival still delays that message by up to 900 s.

Simulator, one run a seed, p99 of all deliveries in seconds:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|
| `Avoid` alone | 1,149 | 814 | 1,006 | 829 | 978 | 854 | 846 | 868 | 1,068 |
| `Withheld` | 1,104 | 809 | 1,024 | 835 | 979 | 845 | 823 | 880 | 1,097 |

The nine runs refused 583 sends before and 695 after, with changes in both directions.

Our checker now counts the arrival. It cannot forbid every return, since a node with one link must get its history back over it. It permits one
if the message had arrived on all its links within a minute before the loss or after it (at first, at any time); or after 900 s, if no other neighbour that held it was free of faults.
Its first version took a wiped origin for a holder, which fuzz seed 304530 showed.

## A root's only copy

A parent requests all of a child's messages, but a root's children request only their rooms. So a root's message to members that were all
unreachable had one copy for as long as that lasted, while `unsent_count` was 0. Closing the camp as documented then lost it.

| Option | Decision |
|---|---|
| Count such messages as unsent | Rejected alone: still one copy, and the backlog fills while a member is down |
| Give one child an unfiltered flow | Rejected: it copies what other children have, and leaves holes when that child changes |
| Offer what nobody requests to one neighbour | Built. The reply also confirms a message whose acknowledgement was lost in a restart, which replaced a table in memory |

That neighbour does not request the message after its own disk loss. Each new session with it therefore repeats the `Offer` of the last 256
messages that no other neighbour has stored since. The list is in memory. Holding `forwarded_end` back would make it survive the origin's
restart, but a room with no other member would stop that position for ever, and every start would offer the whole log again.

`Backlog::update_positions` looked like a duplicate of the save in `remove_forwarded`. Without it, a node that had got 10 messages back
after a disk loss counted all 10 as unsent at its next start, so it stays.

## Relay death with the same victims

`relay-death` kills whichever relay is busiest, so two designs face different faults. On seeds 21 to 23 the worst window was 522, 474 and 88 s, against 114, 280 and 174 s at 574a35f, which
looked like a large regression. We then fixed the victims as four gateways with much HF capacity, and stopped sends at 3,000 s:

| Worst window of bystanders, seeds 21 to 26 | | Geometric mean |
|---|---|---|
| 574a35f | 350, 106, 89, 148, 238, 73 | 143 |
| Before the changes below | 422, 97, 79, 125, 260, 73 | 141 |
| One move every 40 s away from a queue | 251, 114, 91, 153, 194, 73 | 134 |
| No queues as stalls | 308, 98, 92, 151, 232, 73 | 139 |
| A lead for messages with a large subtree beyond the link | 422, 93, 96, 129, 248, 70 | 143 |
| The [new feedback](capacity.md), silence after 0.6 timeouts of one request, and leaving after 10 s | 330, 68, 80, 121, 178, 64 | 117 |
| That, and a lead for a message's age | 373, 86, 77, 142, 245, 66 | 134 |

So there was no regression. Where the window is long, the dead gateway has left a group of camps behind a cut that their rooms fill to nearly 80%, which the checker still counts as bystanders. That is the load of
`peak` at about 11 messages/s, with the outage's backlog on top. Where it is short, a trace showed 38 s from the death to the first graft, and 25 to 40 s more while subtrees turned around, one round trip a hop.

Silence after 0.6 timeouts raised false alarms on a link without any loss, which the jitter test caught. It now takes a whole timeout, which saves 9 s instead of 15 s.
Leaving after 10 s applies only to dedicated links. On `radio`, seeds 21 to 26, it raised the p99 from 374 to 409 s.

## Comparing versions on `relay-death`

The preset kills whichever relay is busiest, so two versions can lose different servers. On seed 103, 51d0617 had a p99 of 7,836 s against 1,992 s at 574a35f, which looked
like a regression. It had lost the only fast relay of one region 24 minutes earlier, and that region then depended on 100 bps. With the victims of 574a35f named in the scenario:

| Seeds 101, 102, 103, in the simulator | 574a35f | 51d0617 |
|---|---|---|
| p99 | 270, 2,808, 1,992 | 186, 2,731, 1,766 |
| Bystanders' worst window | 256, 176, 80 | 166, 162, 53 |
| Refused sends | 215, 115, 18 | 195, 73, 18 |

## Who should react to a death

We traced the slowest deliveries hop by hop, and then each tree's records. To get more deaths from less CPU time, the four victims of each of seeds 1 to 12 die together at
1,320 s, and sends stop at 1,700 s. The p95 of the worst window then resembles the p99 with one death. Each cell is a geometric mean over the twelve seeds, in the simulator.
Equivalent builds differ by about 3%.

The tail was not mainly a lack of capacity or of a backup parent. The traces showed these causes:

- **Camps moved toward the dead relay.** Gateways notice a death after 16 s and have a new path 10 to 20 s later. Their stall reached the camps first, which left them for
  neighbours that had not yet noticed the same death. The exits of a group thus moved into it, and had to turn around again.
- **The victim is usually a root, and its camps' own messages use that tree.** One camp kept the dead root for 133 s, 57 s after a neighbour had offered the successor.
- **An orphan advertised no stall,** so it looked like a good parent.

| Step, each on top of the last | p95 | p99 |
|---|---|---|
| Before | 79.8 | 148 |
| Requests in digest order, no queued messages for rooms that have left, and two dropped changes marked * below | 79.0 | 145 |
| Orphans report a stall, a dead root's neighbours claim at once, and a stalled node joins the successor. Measured only together | 73.9 | 139 |
| A dead link is a stall for 150 s, and hubs withhold a short stall | 63.5 | 128 |
| A busy parent is probed after 3 missing frames, without the changes marked * and without forwarding `Skipped` (kept) | 64.0 | 125 |

Alone, the stall of a dead link took the p95 from 76.7 to 73.3 s, the hubs' rule from about 69 to 60 s on eight seeds, and the earlier probe from 71.5 to 66.9 s. On top of the hubs' rule the probe's gain
is within the noise. Its false alarms take the p99 of `peak` from 35.5 to 35.7 s on seeds 31 to 36.

| Not kept | p95 and p99, without and with it |
|---|---|
| A prepared backup: the cheapest other neighbour nearer the root is kept feasible, and a node that leaves a stall also asks for a rank for its ancestors | 79.0/145, 76.7/147 |
| Every camp ignores an inherited outage for 52 s, in place of the hubs' rule; eleven seeds | 64.6/131, 65.6/134 |
| Queues ordered by receivers beyond the link for each bit | 79.0/145, 75.6/150 |
| A frame with a control record ends after 2 s | 71.6/140, 71.8/140 |
| No filtered range for messages that the peer holds | 71.6/140, 71.5/138 |
| * Control records get half of a frame while messages wait; * trees with own origins graft first | Within the second row above |
| `Skipped` from an age of one minute, with a room for each message, and forwarded by relays (commit 130dcf6) | 63.5/128, 61.1/122 |

The last one removes much of the needless history, which was up to a quarter of the messages on a full link. It took the p99 at 11 messages/s from 165 to 178 s, where a moved server really lacks those messages.

On `relay-death` itself, seeds 1 to 12 without hints, which the steps above were tuned on:

| Worst window of bystanders | | Mean |
|---|---|---|
| 3002439 | 112, 206, 87, 145, 100, 108, 149, 93, 124, 91, 216, 187 | 135 |
| b1ffa60 | 95, 134, 76, 112, 96, 78, 122, 72, 102, 52, 183, 144 | 106 |

On seeds 21 to 23, the p99 of `blackout` fell from 142 to 86 s, that of `long-fades` from 166 to 161 s, and the live p99 after a rejoin of 100 servers by a tenth. Those figures
include the changes to replication between the two commits. `uplink` and `flapping-links` did not change. `headquarters` went from 41.6 to 42.6 s and `overload` from 84 to 89 s; most of that was
also there with these steps switched off.

**What remains.** On three seeds we computed when each message would have been shown if filtered ranges took no time: 14% sooner at p99. Each `Graft` that adds a server
voids the ranges on their way, so one number was answered three times. An answer for the interest at the time of the request would avoid that, and was not built. The rest is detection, a round trip for each hop
that turns around, and the backlog behind a cut that may be 80% full. The last two seeds have such cuts.
