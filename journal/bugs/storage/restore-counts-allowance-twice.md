# A restore counted an allowance twice

**Found by** a model that tested the protocol's core independently.

**How it showed.** After `thicket restore` of a backup from an earlier window, a link with 56% spent reported nothing left, and an urgent message waited 13,872
s.

**Cause.** The neighbour's bound for the whole window was added to the backup's slots, and counted as spent at that moment whatever its age.

**Fix.** The bound replaces the restored slots that it includes, and only its lead counts as spent now.

**Failed attempt.** The first version subtracted what earlier neighbours had reported from each later record, although those bytes could have expired. A model that retested it
exceeded a shared modem's budget by 16% with one stale neighbour. Each record now adds what its total has beyond the previous one
(`stale_record_of_one_neighbor_does_not_hide_current_record_of_another`).

**Cost.** None.

**Test.** `restored_ledger_counts_only_spending_of_present_window` in `link/medium/allowance.rs`.
