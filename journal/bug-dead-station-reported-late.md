# A dead station on a large idle net was reported after hours

**Found by** the fuzzer's comparison of statuses with the truth, with `--nets` and seed 200000090.

**How it showed.** An hour after a station's death, no server listed it as unreachable.

**Cause.** A station stays reachable while it is its parent's child. Without traffic it owes no report, so it was dropped only after eight heartbeats, whose interval grows to 20 minutes on a slow net of 32.

**Fix.** After two missed heartbeats the parent asks for a report once a minute, and drops the child after eight such requests and 3.5 heartbeats. The request is a repeated acceptance, which 3ade0ca answers too.

**Cost.** Eight short frames for each dead station. A parent with a budget does not ask, and still waits for eight heartbeats
(`known_issue_dead_station_on_large_idle_net_with_budget_is_reported_late`). The seed above has a budget, and still fails.

**Test.** `dead_station_on_large_idle_net_is_reported`.
