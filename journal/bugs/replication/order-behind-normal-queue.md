# An order that followed a long one waited behind its origin's whole queue

**Found by** a model that tested overload independently.

**How it showed.** At a 100 bps camp that was 30 minutes behind, the correction of a long order had no preview for 31 minutes.

**Cause.** The long order exceeded its origin's share of the urgent queue, so the correction was queued as normal, and stayed so when the share had recovered.

**Fix.** Such a message is marked as deferred, and moves to the urgent queue at the first frame for which the share permits it.

**Cost.** None.

**Test.** `order_that_follows_long_order_overtakes_normal_queue_of_its_origin`.
