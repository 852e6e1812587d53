# `thicket tail` ended at a restart behind a proxy, and printed too few lines

**Found by** a second model that tested the clients independently.

**How it showed.** It and the bridge example exited at a 502. `-n 1000` printed 729 messages.

**Cause.** Only transport errors were retried, and only one page was read.

**Fix.** 502, 503 and 504 are retried, and pages are read until the count is reached.

**Cost.** None.

**Tests.** `tail_command.rs`. The change to the example has no test.
