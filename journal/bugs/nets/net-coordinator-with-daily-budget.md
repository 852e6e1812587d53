# A station with a daily budget never joined its net

**Found by** a model that tested nets on real processes.

**How it showed.** With 100 kB a day at the first station, nothing reached or left it in an hour. With that budget everywhere, no net formed.

**Cause.** It became the coordinator, and spent each token on a plan before it could afford a grant, so nobody could read it. Its term outranked the others.

**Fix.** A station saves for the grants that it owes. If it cannot pay for the usual plans, its intervals stretch to its budget and its term has the lowest rank. That was not enough for a gateway with such a budget: its heartbeats left no tokens for answers, and its children gave up after eight turns. It now waits for the tokens of a frame with answers, saves for at most 2.5 heartbeats, and a join fails only when the parent is heard without an answer.

**Cost.** Ordinary terms have the priority 1, so they outrank those of an older server of the same class. Such a station still spends most of its budget on heartbeats.

**Tests.** `net_carries_data_whichever_stations_have_daily_budget` in `net/tests/budgets.rs`, for all 15 sets of stations.
