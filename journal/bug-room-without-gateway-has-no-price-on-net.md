# A camp behind a net gets no busy reply in a room without the gateway

**Found by** a model that tested overload independently, on real processes. **Open**, and in 3ade0ca too.

**How it shows.** A camp sends a message every 3 s to a room with three camps on 100 bps links. None is refused, and after 30 minutes those camps are 53 minutes behind.

**Cause.** A child on a net gets no delay reports, only one price for all rooms. Its parent computes that from its own rooms.

**Failed attempt.** The parent also priced the configured rooms of the servers behind it. The flood then got 428 refusals in 900 sends. But in a second scenario, a station in none of the congested rooms had 15 of its 120 sends refused,
instead of none, because another station was a silent member of one. Every congested room of any station would so make the whole net busy. A fix needs a price for each child or room, which is a new item.

**Test.** `known_issue_camp_behind_net_is_not_limited_in_congested_room_without_gateway`.
