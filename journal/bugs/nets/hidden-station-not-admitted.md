# A restarted hidden station was not admitted to a busy net

**Found by** a model that tested stalls on real processes.

**How it showed.** On a busy Mercury net, a restarted station got none of 42 orders in 45 minutes, and became a rival coordinator.

**Cause.** Without the key it did not know its slot, and its requests at random times collided at its relay. The only free time was its own slot, which is as long as one frame. The relay also ignored every second request. A rival term of a higher rank could not deliver its grants either.

**Fix.** On a busy net, stations send the key and the plans unasked to silent stations, and a parent does so at once for a child that misses a report. A station answers the first request of a hidden one that it has heard before. A new coordinator that nobody follows yields to a term with followers. A single offer to an overdue child was not enough, since the child's own request destroyed it; it is now repeated for three cycles.

**Cost.** On a busy net with a station that is switched off, each other station sends one slot of grants and two plans every few minutes, mostly in slots that were empty. The coordinator's grants lengthen one burst by a frame.

**Tests.** `hidden_station_joins_busy_net_after_any_downtime` in `nets/access.rs`.
