# The warning of a dead transmitter is cleared for 3 minutes

**Found by** a model that tested the operator's tools independently.

**How it showed.** 18 minutes after a transmitter failed, the log said "alert cleared". The warning returned 3 minutes later, with
a duration that omitted those 18 minutes.

**Cause.** An earlier fix counted the outage from the session's end, so the link then looked like one that had just begun to
connect.

**Fix.** The outage counts from the first request that the peer left unanswered, across the session's end.

**Test.** `outage_of_a_dead_transmitter_keeps_its_duration_when_the_session_ends`.
