# The repair of a destroyed database left a server that never worked again

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** With an empty or zeroed `thicket.db`, every timeline row failed with a constraint error. With the page of another table in `recovery`, every send got 503.

**Cause.** The repair invalidates cursors with an epoch at position 1, and the first row then started another there. And it deleted a table's initial row before it knew that another was valid.

**Fix.** That epoch is written only if a position has been assigned. An initial row returns if its table stays empty.

**Tests.** `destroyed_file_is_replaced_by_a_database_that_shows_messages` and `table_with_the_page_of_another_keeps_its_initial_row` in the store's `lost_files.rs`.
