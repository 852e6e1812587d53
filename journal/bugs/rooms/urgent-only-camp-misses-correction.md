# A camp that followed only urgent messages for a while kept an uncorrected text (open)

**Found by** a model that tested the core independently on real processes.

**How it showed.** A camp showed a normal text, switched to urgent messages and later back. A correction from that time never arrived, and the text looked current.

**Cause.** A correction has its target's priority, and a switch back fetches nothing.

**Why it stays.** Both are documented behaviour: such a camp is not sent the normal messages, also after it switches back. Each way to deliver the correction ends one of them. Urgent corrections would put
normal traffic on the link that the switch is meant to relieve. A fetch at the switch back cannot select corrections, since trees filter only by room and priority, so it would bring the whole skipped backlog
over that link. No code was tried. A withdrawal is urgent, and does arrive.

**Test.** `known_issue_server_that_follows_only_urgent_messages_for_a_while_misses_a_correction` in the simulator's `relations/history.rs`.
