# A hub with over 24 links left most of its camps out

**Found by** a model that tested the protocol's core independently. The fuzzer had found the case of a restored hub.

**How it showed.** After a restart, 15 of 25 camps got an order after 18 minutes. Behind a NAT, the hub never connected 12 of them.

**Cause.** A modem with that many links dials 4 peers, and relies on the others to dial. They do so only when their old session has timed out, and cannot reach
a hub behind a NAT at all.

**Fix.** A node also dials its saved tree neighbours, and a peer that sends a frame of an earlier session. A hub, or a node behind a NAT, dials its unreachable
peers in turn. Other nodes do not, since in a full mesh all of them would dial the same camp.

**Cost.** Such a hub spends airtime on handshakes with dead camps, as a modem with fewer links does.

**Test.** `hub_reaches_all_leaves_within_minutes_of_restart_or_disk_loss` and `hub_behind_nat_dials_every_leaf`.
