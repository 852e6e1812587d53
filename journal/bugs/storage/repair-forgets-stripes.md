# A repair forgot the placement of an own striped log

**Found by** the model that wrote the repair, from reading.

**How it showed.** After the loss of the page with their state, an origin described its current stripes as unrelated logs. A server that fetched them later showed their messages out of send order.

**Cause.** A message does not give its log's placement, and no later header had named those logs yet.

**Fix.** `log_ends` keeps a second copy of each own placement, which the repair passes to the protocol.

**Tests.** `stripes_whose_state_is_lost_keep_their_send_order` in the core's `log/tests.rs`, and `placement_of_own_log_outlasts_protocol_state` in the store's `reconciliation.rs`. No test stripes a real database's log, which takes a federation of 32 servers.
