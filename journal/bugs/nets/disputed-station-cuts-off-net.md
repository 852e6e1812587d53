# A disputed ID cut a gateway off from its net

**Found by** a model that tested the operator's tools.

**How it showed.** When the gateway learned that a station's ID had been given twice, no uninvolved station understood it any more.

**Cause.** The name no longer resolved, so it left the station list, from which the keys of a net derive.

**Fix.** A name keeps its ID in the station list during a dispute and after its retirement. The entry has a key that nobody holds.

**Cost.** None.

**Tests.** `station_keeps_its_id_during_dispute_and_after_its_retirement` in `roster/conflicts.rs`.
