# A spent allowance never renewed at a camp that restarted regularly

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp with a monthly budget and a daily restart was silent from day 24 to day 90, and 33 of 538 saved messages arrived.

**Cause.** The ledger was stored only when bytes were spent. At the limit none are, so each start set its clock back. The time since normal messages were last
allowed, which ends their starvation, was in memory too.

**Fix.** The ledger is stored at least every minute while it has slots, also for a standby link, together with that time. The upkeep debt still starts at 0:
storing it would make each start wait for its session, and so delay urgent messages.

**Cost.** One small commit a minute on a server with an allowance. [Time without power](spent-allowance-gets-no-credit.md) was a separate bug.

**Test.** `spent_allowance_renews_at_node_that_restarts_often`.
