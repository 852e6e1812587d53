# A federation that had grown accepted messages that arrived very late

**Found by** a model that read the admission code independently.

**How it showed.** From reading only: a room is never busy for a queue in front of the camps that were added to it.

**Cause.** A founding room's price counted only its founding members, and the general price only the founding servers. A federation with under 30 founders never noticed a surge.

**Fix.** A room's members include those that the roster has added, and the number of servers is that of the known ones that are not retired.

**Cost.** An added member that follows only urgent messages counts as a full one.

**Test.** `delays_of_added_servers_make_founding_room_busy` and `surge_is_refused_in_federation_that_has_grown`.
