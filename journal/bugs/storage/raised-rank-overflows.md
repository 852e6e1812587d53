# A raised rank overflowed into its origin

**Found by** a model that reviewed the design.

**How it showed.** From reading. After a log of 2^20 messages and a disk loss, a raised row left its origin's send order.

**Cause.** Adding 1 to a rank whose sequence field was saturated carried into the origin field.

**Fix.** Such a rank advances the clock instead.

**Cost.** None.

**Tests.** `rank_above_that_of_long_log_keeps_its_origin` in the store's `timeline.rs`.
