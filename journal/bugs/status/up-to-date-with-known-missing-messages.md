# A server said "up to date" while it knew of 85 missing messages

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp that was owed 90 reports had `catching_up: false` for 18 minutes, and the survey listed it as up to
date.

**Cause.** The status was the protocol's own test for a long backlog, which starts at 100 owed numbers and ends at 20.

**Fix.** The status has its own rule: any sequence number that has been known and missing for 60 s, or a supplier's report of
waiting messages. The protocol's test is unchanged, so a dead origin with a held message does not keep a recovery open.

**Test.** `server_that_holds_a_message_of_a_cut_origin_is_catching_up` and `healthy_servers_are_never_catching_up` in
`thicket-sim/tests/simulation/status_accuracy.rs`.
