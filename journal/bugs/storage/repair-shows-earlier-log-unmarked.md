# After a repair, an origin's oldest messages were shown as its newest

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** Damage took every message of an earlier run, with the index and the state of the logs. They returned at the end of the room, without a mark.

**Cause.** The store marks a late message only if it has a later one of the same log, and the protocol had forgotten that it had shown a later log.

**Fix.** They now [keep their positions](damaged-message-loses-its-position.md) if the timeline is intact. Otherwise a log whose state is rebuilt counts as shown if any of its messages is, so that earlier logs return as `recovered`.
Another server's log is rebuilt only once a record has named it. Until then, if no known log of that origin is its last shown one, each log that has a successor returns as `recovered`.

**Failed attempts.** The first version looked only at the log's last stored message, which may have been relayed and not shown. It also ignored a log that was not named yet.

**Cost.** In that interval, a backlog that is in order can be marked `recovered` too.

**Tests.** The three `earlier_log_` tests in the server's `tests/recovery/pages.rs`, and the core's `refetched_log_is_recovered_before_the_later_log_whose_state_is_lost_is_named`.
