# Matrix clients showed an outdated correction after a clock step

**Found by** a model that tested the client interfaces independently.

**How it showed.** After the sender's clock was set back, matrix-js-sdk showed "14" instead of "41".

**Cause.** Clients choose the edit with the latest time, which came from the sender.

**Fix.** Each edit's time exceeds that of the previous one.

**Cost.** An edit may have a later time than its sender's clock.

**Tests.** `edits_have_increasing_times_after_the_clock_is_set_back` in the daemon's `corrections.rs`.
