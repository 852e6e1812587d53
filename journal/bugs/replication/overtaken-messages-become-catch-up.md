# An urgent message turned live messages into catch-up

**Found by** a model that tested stalls on real processes.

**How it showed.** Behind a relay at its capacity, messages were 1,340 s late and rising, with no refusal and a reported lag of 107 s.

**Cause.** An urgent message overtook the queue, so the relay lacked over 64 numbers and left them to requests. Admission and lag reports ignore catch-up.

**Fix.** A log that ends in an urgent message stays live, unless a message has arrived as catch-up. The first version required such an arrival in all cases. A model that retested it found that the backlog of a fade, which a link can deliver as live messages, then filled the net's queue and caused refusals.

**Cost.** Such an overload now causes busy replies.

**Tests.** `messages_that_urgent_ones_overtake_stay_live_at_relay` in `nets/replication.rs`, and `parent_leaves_backlog_to_requests_unless_urgent_message_has_overtaken_it` in `broadcast/tests.rs`.
