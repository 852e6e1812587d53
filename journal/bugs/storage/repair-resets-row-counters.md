# A repair assigned row IDs and positions again

**Found by** a model that tested storage independently.

**How it showed.** Every send failed on a unique constraint for good, or retention deleted new messages within minutes.

**Cause.** The counters in `sqlite_sequence` were lost, while other tables still referred to the old numbers.

**Fix.** Each counter is raised above every reference to it.

**Cost.** None.

**Tests.** `lost_counters_assign_no_row_id_or_position_again` in the store's `reconciliation.rs`.
