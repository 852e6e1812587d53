# A budget of under 40 full frames could not be spent in a burst

**Found by** a model that compared the manual with its earlier promises.

**How it showed.** With an MTU of 1,400 bytes, a budget of 40 kB a day was spent at 3.5 bps, and each restart emptied its bucket.

**Cause.** The shares of an allowance need frames of at most a fortieth of it, and the MTU decided the frame length.

**Fix.** The allowance shortens the frames, down to 270 wire bytes. 3ade0ca kept no ledger of such a budget and may have spent all of the window, so an upgraded server also keeps the steady rate until a start at which its ledger covers a window.

**Still open.** A budget of under 10.8 kB stays steady (`known_issue_budget_of_under_11_kb_is_spent_at_steady_rate`). An attempt made 5,000 bytes a day an allowance with frames of 125 bytes. A burst of 1,500 bytes then took 120,554 s,
with two disk losses in the run. The 2% that a start may spend before its neighbour has answered is 100 bytes, less than a handshake and a first frame, and a margin that held two such starts and the announced lead would not leave the promised 88% to urgent messages.

**Cost.** Shorter frames on such links.

**Test.** `budget_of_few_long_frames_can_be_spent_at_once` and `budget_of_few_long_frames_stays_steady_for_one_window_after_upgrade`.
