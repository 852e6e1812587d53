# A dead station on a large idle net was reported after hours

**Found by** the fuzzer's comparison of statuses with the truth, with `--nets` and the seeds 200000090, 200000666, 200310266 and 200310346.

**How it showed.** An hour after a station's death, no server listed it as unreachable.

**Cause.** A station stays reachable while it is its parent's child. Without traffic it owes no report, so it was dropped only after eight heartbeats, whose interval grows to 20 minutes on a slow net of 32.
The other stations took it to be reachable for 3.5 heartbeats, whatever their parent reported.

**Fix.** Once a heartbeat is late, the parent asks for a report once a minute, and drops the child after eight such requests and 2.5 heartbeats. The request is a repeated acceptance, which 3ade0ca answers too.
A request counts only once it has been sent, so a parent that waits for its budget drops nobody early. The other stations stop relying on their own hearing after the same time.

**Incomplete first fix.** It left out parents with a budget, and still waited for 3.5 heartbeats, which take over an hour at 100 bps.

**Failed attempt.** Without the 2.5 heartbeats, a fade over one heartbeat of a very slow net ended a session (`child_keeps_its_session_on_idle_slow_net_if_its_last_acknowledgement_is_lost`).

**Cost.** About ten short frames for each dead station, and two for each lost heartbeat on a large net.

**Limit.** Without traffic, nothing shows a death before the next heartbeat, and the heartbeats of all stations together get 3% of the channel. For 24 stations at 300 bps that is one in 14 minutes, and a report
within 40. The report is an item of the parent's stream, so it also waits for repairs: on lossy nets of 100 bps, about 1 of 300 fuzz seeds still takes over an hour (200330189, 200330354). So does any net whose heartbeats are over 22 minutes apart
(`known_issue_dead_station_on_large_idle_net_of_100_bps_is_reported_after_an_hour`). The failed attempt above is the shortest timeout that was tried. A station whose budget pays for only a few frames an hour
has heartbeats as far apart (`known_issue_dead_station_whose_budget_pays_for_few_frames_an_hour_is_reported_after_an_hour`).

**Test.** `dead_station_on_large_idle_net_is_reported_by_all_servers_with_or_without_budget`.
