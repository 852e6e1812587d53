# A relay's own order waited behind all catch-up

**Found by** a model that tested stalls on real processes.

**How it showed.** An urgent message took 1,607 s over one hop, while 1,413 normal ones passed it.

**Cause.** A relay only announces to its children the logs that it sends to its parent. Their answers counted as catch-up, and ranked last.

**Fix.** The answers to an open request rank as live messages, with their priority, from the length that the log had at the request. Long urgent messages had a like fault, and got only the share of catch-up; their parts now go first.

**Cost.** None.

**Tests.** `new_messages_of_relay_overtake_catch_up` and `long_urgent_message_overtakes_normal_ones` in `nets/replication.rs`.
