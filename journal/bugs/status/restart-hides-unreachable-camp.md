# A neighbour's restart made a cut-off camp reachable

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** For up to three minutes after its neighbour restarted, no camp warned of a camp that was cut off, and `thicket
camps` showed its last answer.

**Cause.** A report ended with its session, and a server suspects nothing for two minutes after its start.

**Fix.** A report of an earlier session counts until its sender replaces it, or for 150 s after that sender is heard again. A camp
that has returned meanwhile can thus be listed as unreachable for that long.

At first those 150 s started only when the camp had a route again. A model that retested the fix found that a camp which returned
minutes later stayed listed for that long.

**Test.** `cut_server_stays_unreachable_while_its_neighbor_restarts`, and
`report_of_an_earlier_session_ends_once_its_peer_could_have_repeated_it`.
