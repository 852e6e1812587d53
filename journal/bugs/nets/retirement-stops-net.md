# A retirement stopped a net for up to 30 minutes

**Found by** a model that tested nets on real processes.

**How it showed.** Urgent orders were 863 to 1,823 s late, and the update advanced by one station in 1 to 2 minutes.

**Cause.** Each station restarted and dropped its sessions when it got the update, before it had passed it on.

**Fix.** The update is [applied in place](retired-station-reads-net.md), and sessions continue in the new term. A station that learns of its coordinator's retirement replaces it. In the first version, the children of a retired gateway then took each other as parents for five minutes, since each still advertised the path through it. Paths from a term that lacks an exclusion are now ignored.

**Cost.** None.

**Tests.** `station_replaces_retired_coordinator` in `nets/retirement.rs`.
