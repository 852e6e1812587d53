# After a repair, an origin's oldest messages were shown as its newest

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** Damage took every message of an earlier run, with the index and the state of the logs. They returned at the end of the room, without a mark.

**Cause.** The store marks a late message only if it has a later one of the same log, and the protocol had forgotten that it had shown a later log.

**Fix.** They now [keep their positions](bug-damaged-message-loses-its-position.md) if the timeline is intact. Otherwise a log whose state is rebuilt counts as shown if its last stored message is, so that earlier logs return as `recovered`.

**Limit.** They are still unmarked if that last message was only relayed, or if no neighbour has named the later log yet.

**Tests.** `earlier_log_that_a_repair_has_lost_whole_returns_as_recovered` in the server's `tests/recovery/pages.rs`.
