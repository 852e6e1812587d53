# A link runs at a twentieth of its rate after a pause

**Found by** the fuzzer, on seed 200020339, once it checked healthy paths after faults too.

**How it showed.** After a server had been paused for 40 minutes, it sent at 8 bps on a link of 200 bps for over a quarter of an
hour. Its peer took the link as unresponsive.

**Cause.** The first acknowledgement after the pause looked 40 minutes late, so the server lowered its rate and began to verify
that. The peer had ended the session, and the new session kept the lowered rate and dropped the verification.

**Fix.** A session's start treats an unfinished verification like a finished one: a single late frame confirms no reduction.

**Test.** `link_keeps_its_rate_after_a_pause_that_outlasts_its_session`. The seed passes now. On real processes, 4 of 12 servers that were paused at the start of a session stayed at 8 bps before
the fix, and none after it.
