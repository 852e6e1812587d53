# A gateway did not fetch for an absent station

**Found by** a model that tested nets on real processes.

**How it showed.** A station returned while its gateway's link was cut, and lacked an order from five minutes before the cut.

**Cause.** Absences were recorded only for links.

**Fix.** A child that times out starts an absence for the servers behind it. One that takes another parent does not.

**Cost.** The gateway's links carry that station's rooms for up to a day, as for a neighbour on a link.

**Tests.** `gateway_fetches_for_absent_station` in `nets/replication.rs`.
