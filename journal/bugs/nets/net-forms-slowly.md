# A net with hidden stations took up to an hour to form

**Found by** the model that fixed the first bugs of nets, in the simulator.

**How it showed.** On a Mercury net of 12 stations, ten of which heard only one relay, the last station joined after 27 to 52 minutes. On an idle net of 6, two terms coexisted for 70 minutes.

**Cause.** A station without the key asks at a random time, so the requests collided at the relay and destroyed its grants. A relay answered only the second request of a station that it had never
heard. Its unasked grants went to three stations every 7 minutes, and never on an idle net. A rival term was noticed only after four of its rare frames.

**Fix.** Each sign of a station in range schedules grants: its request, a first frame of a new follower, or one unreadable datagram. A frame that asks for a longer slot follows each turn of grants.

| Simulator, time until every station has a parent | Before | After |
|---|---|---|
| That net of 12, median and worst of 12 seeds | 2,090 and 3,120 s | 880 and 1,000 s |
| 160 random nets under load, 97th percentile and worst | 1,570 and 3,990 s | 1,300 and 1,970 s |
| The same nets, idle | 1,770 and 4,220 s | 1,300 and 1,930 s |

**Failed attempt.** At first the regular offers of a busy net went on while a frame was owed. That frame reported them as a demand, which kept an idle tree of 12 stations busy, at 31% of the channel.

**Cost.** A few more grants while a station is off and others start, or another network shares the frequency.

**Second fix.** A station ignored the requests that it heard before it had the key itself, although those of a common start do not collide. It now remembers them, and answers a cycle after its first plan.
At once, or after two cycles, was slower.

| Simulator | Before | After |
|---|---|---|
| That net of 12, mean of 8 seeds, loaded and idle | 840 and 1,020 s | 730 and 760 s |
| The same on Dire Wolf at 300 bps, loaded | 430 s | 320 s |
| 80 random nets with 12 seeds each: median, 97th percentile | 530 and 1,620 s | 440 and 1,630 s |
| The slowest of those, a tree six hops deep, with 60 seeds: mean, and runs of over 50 minutes | 1,750 s and 6 | 1,770 s and 6 |

**Still open.** Each hop takes about four cycles of 52 s, for a grant, a plan, a report and a join. That net of 12 needs 12 minutes, and about as long again for the messages of that time (`known_issue_slow_net_of_many_hidden_stations_forms_slowly_under_load`).

**Tests.** `relay_admits_all_hidden_stations_once_it_has_found_one`, `relay_answers_key_requests_that_it_has_heard_before_it_had_key` and `idle_terms_merge_although_their_coordinators_are_three_hops_apart`.
