# A net's daily budget was spent only at a steady rate

**Found by** a model that compared the documents with each other.

**How it showed.** With 300 kB a day, 30 kB of messages took hours on a net, although the budget was unspent. The configuration page of 3ade0ca said that a net's budget is as a link's.

**Cause.** A station kept no durable ledger for a net, so only a steady rate held the budget across restarts.

**Fix.** The budget has a steady part, as before, and a part that the links' ledger records. Frames announce the ledger's bound after their segment, and all stations in range store it.

**Rejected.**

- One ledger for all frames, as on a link. After a burst, a tenth of the budget would have to last for the window. The plans and heartbeats need more, so the net would fall apart when it is needed most.
- Announcing in the streams. Only the parent would have a child's record, and a child that has lost its disk may take another parent.
- Only assuming after a disk loss that all is spent. A rollback can go unnoticed, and a monthly budget would be short for a month.
- Opening the reserve for a minute after each urgent message. The first one spent all of it on the normal messages behind it.

**Limit.** An idle station needs a frame in each heartbeat, which is 124 kB a day on `direwolf-1200`. A budget of under four times that cannot also spend 65% at once, and one of under 155 kB stays a steady rate.

**Cost.**

- Once the ledger's part is spent, only a quarter of the mean rate is left, apart from the reserve for urgent messages, and at most 95% of a budget is ever used.
- The idle intervals follow the steady part, so on `direwolf-1200` a budget of 1 to 4 MB a day now counts as small: its plans are rarer, and it coordinates only if no other station can. Stations of 3ade0ca expect the usual intervals, and ask it for plans.
- About 4 bytes in each frame of a burst, a commit for each 0.2% of the budget, and one frame from each station after a restart.
- After an upgrade, the ledger's part becomes available over one window.
- Stations of 3ade0ca keep no record. A model that reviewed the fix found that one disk loss among them repeated the allowance. A revealed loss without a record now costs the ledger's part for a window.
  A loss that is neither revealed nor recorded looks like a first start, and can exceed the budget, as on a link (`known_issue_allowance_of_net_is_spent_again_after_disk_loss_that_no_neighbor_reveals`).

**Tests.** `nets/allowances.rs` of the simulator's tests, and `net/tests/budgets.rs`.
