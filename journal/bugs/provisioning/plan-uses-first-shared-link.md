# `thicket plan` used the conditions of only the first link on a shared port

**Found by** a model that tested the operator's tools independently.

**How it showed.** A file whose second link had a bit error rate of 2% gave WORKS, and FAILS with the links swapped.

**Cause.** The net that replaces such links copied the first one's bit errors, fades and hours.

**Fix.** It gets the highest bit error rate, the fades with the largest share, and the shortest hours.

**Test.** `net_that_replaces_links_has_their_worst_conditions` in `thicket-server/tests/daemon/net_provisioning.rs`.
