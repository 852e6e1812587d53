# A station with a cut link was catching up for ever after a restart

**Found by** a model that tested nets on real processes.

**How it showed.** It reported `catching_up` for 30 minutes with nothing missing, while its net delivered to it.

**Cause.** A net's report on the server's own logs counted only if no link was configured.

**Fix.** It counts like that of a neighbour on a link.

**Cost.** None.

**Tests.** `restarted_station_with_cut_link_finishes_catching_up` in `nets/status.rs`.
