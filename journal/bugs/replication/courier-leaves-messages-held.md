# A courier left a camp with 4 of 5,000 messages

**Found by** a model that evaluated real processes as a field deployment. It is open.

**How it showed.** A laptop that was enrolled as a camp carried 5,000 messages from headquarters to a cut-off camp. That camp showed 4, and held the rest behind the fifth of the
origin's log, which belonged to a room of neither. Further trips changed nothing.

**Cause.** At headquarters the courier is a child, and gets a filtered range for that message. The range vouches only for the courier's subtree, which is the courier alone. The cut-off camp
needs it for a set that includes its own server, since any message can name a recipient. So the courier can never pass the range on, even if it is in all of that camp's rooms.
It would fetch for an absent camp, but `record_absence` forgets every absence once a node has no neighbour, and a courier has none between its visits.

| Variant in the simulator, seeds 1 to 3 | Shown after one trip, and after two |
|---|---|
| The fifth of 200 messages is in a room that the courier is not in | 4; 4 |
| The courier is in that room too, so it sees the message and skips it itself | All 199 |
| No message of another room | All 200 |

**Fix to build.** A courier's configuration names its camps, and its `Interest` always lists them as absent servers. Its parent's ranges then hold for them too, and it need not be in their rooms.
A bundle needs the same coverage.

**Tests.** `known_issue_courier_leaves_messages_held_behind_one_of_a_room_that_it_is_not_in` and `courier_in_all_rooms_of_an_origin_releases_its_messages` in the simulator's `fast_links.rs`.
