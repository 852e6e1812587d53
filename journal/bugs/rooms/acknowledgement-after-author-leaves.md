# Nobody could learn who had acknowledged a former member's order

**Found by** a model that tested rooms independently on real processes.

**How it showed.** After an order's author had left a private room, a query stayed in progress for ever.

**Cause.** Acknowledgements and queries go to the order's server, under a key that it lacked.

**Fix.** Such a message has a new key of its own, which is wrapped for that server alone.

**Cost.** About 70 bytes for each such message. The former member's server learns who has acknowledged its own order.

**Tests.** `former_member_gets_and_reports_acknowledgements_of_its_order` in the simulator's `relations/history.rs`.
