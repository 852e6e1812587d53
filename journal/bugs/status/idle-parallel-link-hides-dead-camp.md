# An idle second link hid the death of its camp

**Found by** the fuzzer's comparison of statuses with the faults, on seed 200010129.

**How it showed.** A camp with three links to one neighbour died, and no server listed it as unreachable for over an hour.

**Cause.** A neighbour counted as reachable while any link to it had no overdue answer, and an idle link with a budget is rarely
probed.

**Fix.** A link outside the tree counts only for 10 minutes after its peer was last heard on it.

**Test.** `dead_server_is_reported_before_its_idle_metered_link_is_probed`.
