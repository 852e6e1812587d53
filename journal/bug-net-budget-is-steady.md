# A net's daily budget is spent only at a steady rate

**Found by** a model that compared the documents with each other. **Open**, and no fix was tried.

**How it shows.** With 300 kB a day, 30 kB of messages take hours on a net, although the budget is unspent. A link sends them at its line rate, and the configuration page of 3ade0ca said that a net's budget is as a link's.

**Cause.** A station keeps no durable ledger for a net, so only a steady rate holds the budget across restarts.

**Test.** `known_issue_daily_budget_of_net_is_spent_at_steady_rate`.
