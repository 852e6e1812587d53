# A net's handover never completed

**Found by** a model that tested stalls on real processes.

**How it showed.** The station that heard everybody had a slightly slower link than the coordinator. Every message was transmitted twice, for ever.

**Cause.** The coordinator named it as the successor whatever its capacity class, and a successor of a lower class ignored that.

**Fix.** A successor accepts unless its links are eight times slower, and its term keeps the class of the one that it replaces.

**Cost.** None.

**Tests.** `coordinator_hands_over_to_station_with_slightly_slower_link_that_hears_all` in `nets/access.rs`.
