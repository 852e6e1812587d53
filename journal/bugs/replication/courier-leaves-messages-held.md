# A courier left a camp with 4 of 5,000 messages

**Found by** a model that evaluated real processes as a field deployment.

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

**Fix.** `courier_for` names the camps, and the courier fetches and stores coverage for them; [bundles.md](../../bundles.md#couriers) has the design. Rooms that such a camp has joined at run time are still open.

**Tests.** `couriers.rs` in the simulator.
