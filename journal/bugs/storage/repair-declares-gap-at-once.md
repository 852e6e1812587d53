# A repair at an origin gave other camps a false gap

**Found by** a model that tested the operator's procedures independently.

**How it showed.** The page with a server's latest messages was damaged, and a neighbour returned them within seconds. A camp that had been cut off showed a gap, and got them later, out of order.
A camp outside their room showed a gap for good.

**Cause.** `report_damage` declared the origin's own messages lost before any neighbour had been asked.

**Fix.** They take part in the search that follows a disk loss, and are declared lost only after its 5 connected minutes without a copy. The undeclared ranges are stored, so a restart leaves nobody waiting for ever.

**Cost.** If no copy exists, the origin's later messages wait that long at the servers that lack the damaged ones.

**Test.** `origin_declares_its_damaged_message_lost_only_if_no_neighbor_has_it`.
