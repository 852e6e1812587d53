# A neighbour could not reach a re-keyed camp after a disk loss

**Found by** a model that tested the operator's procedures independently.

**How it showed.** After the documented key replacement, a leaf lost its data directory and stayed cut off.

**Cause.** The new key was only in the lost database, and could return only over the link that needs it. `provision` listed camps
by their `thicket.toml` alone.

**Fix.** `provision` lists the link peers and net stations of a re-keyed camp, whose `roster.toml` must be copied. It also refuses
a return to a replaced key.

**Test.** `new_key_lists_the_neighbors_and_cannot_be_replaced_by_the_old_one` in `thicket-server/tests/daemon/provisioning.rs`.
