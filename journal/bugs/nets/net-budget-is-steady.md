# A net's daily budget is spent only at a steady rate

**Found by** a model that compared the documents with each other. **Open**, after a fix that was undone.

**How it shows.** With 300 kB a day, 30 kB of messages take hours on a net, although the budget is unspent. A link sends them at its line rate, and the configuration page of 3ade0ca said that a net's budget is as a link's.

**Cause.** A station keeps no durable ledger for a net, so only a steady rate holds the budget across restarts.

**Failed attempt** (de3a46be and 6a2247a9). A quarter of the budget stayed a steady rate, for the frames of an idle net, and the rest went through the links' ledger. Frames announced its bound, and all stations in range stored it.
Bursts then went at the line rate, and the budget held across restarts and a lost disk, on real processes too. A model that tested it independently found three regressions, together worse than this bug:

| Case | Steady rate | With the ledger |
|---|---|---|
| A short message every 20 s, with 1 MB a day | All are carried, within 105 s | The coordinator's plans, no longer paced, spend 64% in 43 minutes. Then over half of the sends are refused |
| The coordinator of an idle net dies | 222 s without messages | 18 minutes, probably since the timeouts follow the steady quarter |
| A message every 40 s after an upgrade, when the ledger has to count as spent | 82 s | 519 to 833 s, and refusals |

A disk loss that no neighbour reveals or has a record of could also exceed the budget, which a steady rate never does.

**What a fix needs.** Pacing is what batches a net's plans and acknowledgements, so only a real backlog may lift it. The rate that is left after a burst must still pay for plans at intervals that do not depend on the ledger.
An idle station alone needs 124 kB a day on `direwolf-1200`, so a budget of under about 400 kB cannot spend 65% at once in any design.

**Test.** `known_issue_daily_budget_of_net_is_spent_at_steady_rate`.
