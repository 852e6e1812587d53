# A restore counted an allowance twice

**Found by** a model that tested the protocol's core independently.

**How it showed.** After `thicket restore` of a backup from an earlier window, a link with 56% spent reported nothing left, and an urgent message waited 13,872
s.

**Cause.** The neighbour's bound for the whole window was added to the backup's slots, and counted as spent at that moment whatever its age.

**Fix.** The bound replaces the restored slots that it includes, and only its lead counts as spent now.

**Cost.** None.

**Test.** `restored_ledger_counts_only_spending_of_present_window` in `link/medium/allowance.rs`.
