# A burst of urgent messages stopped at 67% of an allowance

**Found by** a model that wrote a test of allowances, in the simulator.

**How it showed.** Of 95 orders of 1,000 bytes on a link with 100 kB a day, 44 still waited after 10 minutes, and 41 after an hour, with 70% spent.

**Cause.** Messages need an acknowledged bound on the spending. At the line rate the next announcement was made before the previous one was acknowledged, and replaced it, so that acknowledgement was ignored. The new one
had no urgent frame to travel in, and was paced as upkeep.

**Fix.** For a link's own budget, the acknowledgement of the previous announcement counts too.

**Still open.** A shared modem's budget has the same stall (`known_issue_burst_of_urgent_messages_on_shared_modem_waits_for_paced_announcement`). With each of these attempts more modems reached 88%, where they cannot keep their
sessions. `federation_that_exhausts_all_allowances_keeps_its_sessions_and_delivers_later` allows 8 link ends without one.

| Attempt | Link ends without a session |
|---|---|
| The same fix | 18 |
| No pacing of upkeep while an urgent message waits | 26 |
| No pacing of unsent records while one waits | 9 to 17 |
| The same fix, and the last rule below 83% | 20 |

**Test.** `burst_of_urgent_messages_does_not_wait_for_paced_announcement`.
