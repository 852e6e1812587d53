# A federation that had grown accepted messages that arrived very late

**Found by** a model that read the admission code independently. A test in the simulator then showed it.

**How it showed.** Six camps that were added to a founding room lay behind its bottleneck. The room was never busy, however long their queue grew.

**Cause.** A founding room's price counted only its founding members, and the general price only the founding servers. A federation with under 30 founders never noticed a surge.

**Fix.** A room's members include those that the roster has added, and the number of servers is that of the known ones that are not retired.

**Cost.** An added member that follows only urgent messages counts as a full one.

**Test.** `delays_of_added_servers_make_founding_room_busy` and `surge_is_refused_in_federation_that_has_grown`.
