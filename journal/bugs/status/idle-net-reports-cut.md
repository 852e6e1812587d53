# A healthy idle net reported that it was cut off

**Found by** a model that tested nets on real processes.

**How it showed.** The coordinator of the manual's example answered `connected: false` in 51 of 120 samples.

**Cause.** A station counted as heard for a minute, but its heartbeat came every 111 s.

**Fix.** The timeout follows from the interval of that station's role: the plans of a coordinator, or 3.5 heartbeats.

**Cost.** Without traffic, a dead station is noticed later.

**Tests.** `healthy_idle_net_reports_no_cut` in `nets/status.rs`.
