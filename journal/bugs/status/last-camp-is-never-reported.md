# A cut camp was never reported if an earlier added camp had not started

**Found by** a model that tested the protocol's core independently.

**How it showed.** Two camps were added and the second was installed first. After its link was cut, no server listed it as
unreachable.

**Cause.** Reachability and surveys used the number of known origins as the highest server index.

**Fix.** They iterate over the roster.

**Test.** `cut_server_is_reported_although_one_with_a_lower_index_never_started` in
`thicket-sim/tests/simulation/status_accuracy.rs`.
