# One slow camp makes a room of up to four camps busy

**Found by** a model that compared the documents' promises with each other. It is open.

**How it shows.** One camp of four has a 100 bps link, and another sends a message every 0.6 s. A quarter of those are refused.

**Cause.** The documents promised two things that exclude each other. A camp that is behind affects nobody else, and a room gets a price when a quarter of its camps are late.
In a room of up to four, one camp is a quarter. The brief decides it: an overload has to cause `busy` instead of a queue without limit.

**Failed attempt.** Ignoring the slowest member in every room, as a room of 8 does. This is the slow camp's worst delay in the simulator after 40 minutes of that load:

| Camps | Now | Refused of 4,000 | With the attempt, which refuses none |
|---|---|---|---|
| 2 | 786 s | 1,260 | 4,312 s |
| 3 | 1,645 s | 1,563 | 4,073 s |
| 4 | 450 s | 958 | 1,627 s |

With the attempt the delay grows for as long as the load lasts, and in a room of two the sender's only reader is over an hour behind. No rule can accept every send and also bound that delay.
What remains of the first promise is that each camp may still send about 8 messages in 10 minutes to such a room.

Once the slow camp of three or four is 634 s late, it counts as behind, and [sets a price only for a flood](flood-after-restart-of-slow-camp.md).

**Test.** `known_issue_slow_member_makes_room_of_four_servers_busy`.
