# A grant that was due to a retired station kept a net busy

**Found by** a model that tested nets independently, by reading the code.

**How it showed.** After one unreadable datagram, an idle net of 100 bps with a retired station used 326 s of airtime an hour
instead of 187, for good.

**Cause.** Such a datagram schedules a grant to each silent station. One to a retired station is never sent and so never ends, but
each report counted it as a demand.

**Fix.** Reports leave out the grants to excluded stations.

**Test.** `net_is_idle_although_unreadable_datagram_has_scheduled_grant_to_retired_station`.
