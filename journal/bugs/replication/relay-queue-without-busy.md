# A relay's queue grew without a busy reply

**Found by** a model that tested overload independently.

**How it showed.** Six short messages a second went through a 600 bps link. None of 10,800 was refused, and the receiver fell 21 minutes behind.

**Cause.** The link's delay counted only the queue in memory, which holds 1,024 messages of an origin. With short messages that is less than the delay at which
a price starts.

**Fix.** `scheduler/overflows.rs` counts the live messages that did not fit, until the catch-up has sent them.

**Cost.** None.

**Test.** `relay_queue_beyond_its_memory_limit_causes_busy_replies`.
