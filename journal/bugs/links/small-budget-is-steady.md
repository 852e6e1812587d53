# A budget of under 40 full frames cannot be spent in a burst (open)

**Found by** a model that compared the manual with its earlier promises.

**How it shows.** With an MTU of 1,400 bytes, a budget of 40 kB a day is spent at 3.5 bps, and each restart empties its bucket.

**Cause.** The shares of an allowance need frames of at most a fortieth of it, and the MTU decides the frame length.

**Failed attempts.**

1. The allowance shortened the frames, down to 270 wire bytes (b5012655). That passed when both ends had it, and was reverted. A model that retested it on real processes gave the link a peer that was still
   steady, as in every upgrade. Each end derives its timeouts from its own rate, so the allowance's end kept repeating frames, and spent 21 kB of its 40 in two hours instead of 1.7. A fix has to learn the peer's mode first.
2. A budget of 5,000 bytes a day became an allowance with frames of 125 bytes. A burst of 1,500 bytes then took 120,554 s, with two disk losses in the run. The 2% that a start may spend before its neighbour has
   answered is 100 bytes, less than a handshake and a first frame.

**Test.** `known_issue_budget_of_few_long_frames_is_spent_at_steady_rate` and `known_issue_budget_of_under_11_kb_is_spent_at_steady_rate`.
