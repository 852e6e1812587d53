# One slow camp made every station of an idle net busy

**Found by** a model that tested clients independently, on real processes.

**How it showed.** After one direct message from a net's gateway to a camp with a spent allowance, the other stations refused most sends for an hour, in all rooms.

**Cause.** A child pays one price in all rooms, and that was at least its parent's highest room price, whichever room had it. 3ade0ca had that bug for a camp on the gateway's own link. Reporting the delays
behind a child extended it to the camps behind stations, and counted those as a net that has fallen behind, which raises the highest price to 1,500 s.

**Fix.** A room's price goes to the children only if most stations are delayed, or if the room has an undelayed member behind the net and at least two delayed ones. Only stations count toward the higher limit.

**Regression.** At first that member had to be a station. A model that tested the fix showed that a camp on a link behind a station could then flood a room with three late camps.

**Cost.** That left a station's sends to a room with a single slow camp unlimited, and let a room with two limit all stations. [A later fix](room-without-gateway-has-no-price-on-net.md) removed both.

**Tests.** `room_with_one_slow_camp_causes_no_refusal_at_other_stations` and `camp_on_or_behind_net_is_limited_in_congested_room_and_other_stations_are_not`.
