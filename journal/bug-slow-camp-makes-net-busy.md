# One slow camp made every station of an idle net busy

**Found by** a model that tested clients independently, on real processes.

**How it showed.** After one direct message from a net's gateway to a camp with a spent allowance, the other stations refused most sends for an hour, in all rooms.

**Cause.** A child pays one price in all rooms, and that was at least its parent's highest room price, whichever room had it. 3ade0ca had that bug for a camp on the gateway's own link. Reporting the delays
behind a child extended it to the camps behind stations, and counted those as a net that has fallen behind, which raises the highest price to 1,500 s.

**Fix.** A room's price goes to the children only if most stations are delayed, or if the room has an undelayed station and at least two delayed members. Only stations count toward the higher limit.

**Rejected.** Sending the delays of all servers down, so that each child prices its own rooms. They change most during an overload, when a net has no airtime for them.

**Cost.** A station's sends to a room with a single slow camp are not limited, and that camp falls behind. A congested room with a station and two slow camps still limits all stations.

**Test.** `room_with_one_slow_camp_causes_no_refusal_at_other_stations`.
