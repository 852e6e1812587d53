# A room's causal order

A camp that joined or caught up showed all of one origin's messages and then the next origin's, so answers preceded their questions
for good. The aim was a causal order for at most 5 bits a message, with no wall clock and no added wait.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Bits | Why not |
|---|---|---|
| Name the messages that the origin had seen | 15 or more | Too long |
| A hybrid clock: the minute and a counter | About 4 | One camp with a clock in the future makes every later message of its rooms long, for good |
| A Lamport clock, as a difference from the origin's previous message in the room | 6 to 8 | A server that joined late lacks the base |
| A Lamport clock, whole | 10 to 25 | It grows for ever |
| A Lamport clock, as low bits relative to the highest that the link has carried in that room | 3 | Chosen |

## The code

The distances of 510,000 link crossings of `peak`, seed 1, were recorded, and the windows chosen by exhaustive search. The first
guess, with windows of 2 and 3 bits, would have cost 3.47 bits. Windows of 1, 2 and 3 bits cost 2.99.

These are simulator figures on other seeds, at 2453e97, from a temporary counter in `ClockCode::decode`. Sends stop at 1,500 s, except in `rejoin`.

| Scenario | Servers | Seeds | Bits for each message received |
|---|---|---|---|
| `peak` | 300 | 2, 3, 4 | 3.02, 3.07, 2.99 |
| `headquarters` | 100 | 2 | 2.80 |
| `new-rooms` | 60 | 2 | 4.31 |
| `nets` | 100 | 2 | 5.11 |
| `rejoin` | 60 | 2 | 5.70 |

The last two miss the aim. A catch-up message is far below its room's highest clock, and a net's long turns probably spread the live
ones further. A second reference for catch-up is the next thing to try.

## What failed

- Ties between one origin's messages were first broken by order of arrival. History that is fetched in steps arrives newest first, so
  the sequence number is now part of the rank.
- The clock was first assigned from the draft's room. A private message no longer names its room there, so it got no usable clock.

## Send order in fetched history

An origin that has lost its disk writes with too low a clock. A server raised such a message above its origin's older ones only if both were shown in order,
since arrival was its only evidence of which was older. The [audit](audit.md#the-audit-of-c901d35) saw the result once in 57 runs, but it was certain for
every server that joined the room later: the new daemon test got `fifth, first, second, third, fourth`.

| Option | Decision |
|---|---|
| The origin waits for its history before it writes | Rejected: a cut-off camp must accept messages |
| Raise every `history` message above what its origin has shown | Rejected: history arrives newest first, and an earlier audit found that fault |
| Lower the older messages when they arrive second | Rejected: a camp's whole history would move before the questions that it answers |
| Order the logs by their lineage records, and raise the newer rows, also afterwards | Built |

Only the last was built. A row whose rank changes can cross the cursor of a client that is paging, so `replaced_ranks` keeps the former rank for cursors from
before the change. A test shows six messages of three logs in all 720 orders. A live message still needs no query.

Two cases remain. Two logs that no lineage record at this server orders keep their clocks' order. And a server that lacks the older message answers the
newer one with a clock that can be below the raised rank. A server that has both could keep that answer in order only if it named what it answers, at 15 bits or more.
