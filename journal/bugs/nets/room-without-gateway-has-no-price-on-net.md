# A camp behind a net got no busy reply in a room without the gateway

**Found by** a model that tested overload independently, on real processes. It is in 3ade0ca too.

**How it showed.** A camp sent a message every 3 s to a room with three camps on 100 bps links. None was refused, and after 30 minutes those camps were 53 minutes behind. A room with one slow camp had no
price on a net either. Conversely, one congested room with the gateway, a station and two slow camps caused `busy` in all rooms of all stations.

**Cause.** A child on a net got no delay reports, only one price for all rooms. Its parent computed that from its own rooms.

**Failed attempt.** The parent also priced the configured rooms of the servers behind it. The flood then got 428 refusals in 900 sends. But in a second scenario, a station in none of the congested rooms had 15 of its 120 sends refused,
instead of none, because another station was a silent member of one.

**Fix.** A parent names the delayed servers to its children, and each prices its own rooms as a camp on a link does. A price for each room would not do, since a parent does not know the members of a private one.
The single price remains for a general overload, and for a net on which most stations are delayed. No servers are named then, since their delays change most when the net has the least airtime.

**Cost.** Up to about 1% of a net while some servers are late. A station of 3ade0ca ignores the item. At first nothing limited it under a newer parent, as a model that tested the fix showed. The price item now keeps the former single price for it, and adds the other.

**Test.** `camp_on_or_behind_net_is_limited_in_congested_room_and_other_stations_are_not`.
