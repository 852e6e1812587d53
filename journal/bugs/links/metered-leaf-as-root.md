# A metered leaf became a root, and made another camp busy

**Found by** a model that tested the protocol's core independently.

**How it showed.** An urgent-only leaf with 50 kB a day got 33 kB of a room's normal messages, and half of another camp's sends were refused.

**Cause.** The election and the layout ranked servers by line rate alone.

**Fix.** Both use a budget's mean rate, down to an eighth of the line rate. A lower class would delay every claim where all camps are metered.

**Cost.** Metered camps claim a tree a few seconds later. A layout that is already signed keeps its roots.

**Test.** `metered_leaf_is_no_root`.
