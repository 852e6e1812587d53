# A congested former parent kept a server from asking its new one

**Found by** the fuzzer (healthy seed 51010908).

**How it showed.** A delivery took 65 s against a bound of 39 s, over 5 minutes after a change of parent.

**Cause.** With a backlog, a node asks a new supplier only when the old one has acknowledged the `Cancel`. In the trace, that record waited for minutes on the
old link's saturated radio.

**Fix.** The wait ends after 120 s, well within the 5 minutes after which the bound applies.

**Cost.** Both suppliers may then send the same part of a backlog, each over its own link.

**Test.** `backlog_is_requested_from_new_supplier_if_old_one_does_not_acknowledge_cancel` in `replication/tests.rs`. The seed had stopped reproducing it before
this change, since other changes shift its events.
