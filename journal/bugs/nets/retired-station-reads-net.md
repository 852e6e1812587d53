# A retired station went on reading its net

**Found by** a model that tested nets on real processes.

**How it showed.** In 4 of 18 trials the retired server showed messages from up to 19 minutes after the coordinator had applied its retirement.

**Cause.** The coordinator restarted its protocol before it had sent the update, and then listened. A station without the update, often the retired one, took over.

**Fix.** A change of keys or retirements is applied in place. The coordinator sends nothing until it has started a new term. If a change of links forces a restart, the stations keep their terms across it. A term that excludes more stations outranks all others, and nobody follows a retired coordinator. A rule that every informed station refuses every term without the exclusion was rejected: two stations that know of different retirements could then never exchange them.

**Cost.** An older server ranks terms without their exclusions, so a mixed net can take longer to agree after a retirement.

**Tests.** `coordinator_shuts_retired_station_out_at_once` in `nets/retirement.rs`.
