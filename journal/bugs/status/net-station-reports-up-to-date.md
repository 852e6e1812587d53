# A station reported that it was up to date with 802 messages missing

**Found by** a model that tested stalls on real processes.

**How it showed.** After a cut of 38 minutes, `catching_up` was false and the survey said `up_to_date`.

**Cause.** Only suppliers on links counted as owing messages.

**Fix.** The nets count as a supplier, which also gives an estimate of the remaining time. A parent passes its own parents' backlog on to its children.

**Cost.** A few bytes for each report while the parent catches up.

**Tests.** `station_is_catching_up_while_it_lacks_backlog_of_cut` in `nets/status.rs`.
