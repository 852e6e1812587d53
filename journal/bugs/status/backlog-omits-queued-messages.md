# A link's backlog was 0 with a full queue

**Found by** a model that tested the operator's procedures independently.

**How it showed.** `thicket status` said "a queue of 2 min, with up to 0 messages" while 22 waited.

**Cause.** The count covered only subscriptions that waited for a scan, and not the queues of live messages or what was in flight.

**Fix.** It includes both.

**Test.** `backlog_of_a_link_includes_its_queue` in `thicket-sim/tests/simulation/status_accuracy.rs`.
