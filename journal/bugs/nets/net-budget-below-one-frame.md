# A net's budget below one frame was no limit

**Found by** a model that tested nets on real processes.

**How it showed.** With 100 bytes in 10 s, a station sent 8,103 bytes in 306 s. A budget of 0 bytes was unlimited too, and a window of 0 silenced the station.

**Cause.** Only the budgets of links were validated, so the pacer computed a negative rate.

**Fix.** A budget on a net has to hold two frames with the longest header, and have a window.

**Cost.** A server with such a budget no longer starts.

**Tests.** `budget_below_two_frames_or_without_window_is_refused` in `net/tests/budgets.rs`.
