# A metered link that got another peer spent its allowance again

**Found by** a model that tested the protocol's core independently.

**How it showed.** A satellite link kept its name and was moved to another camp. It offered 52.9 kB against a budget of 40 kB a day.

**Cause.** A ledger's name was looked up only among the links to one peer.

**Fix.** A name that has disappeared from one peer and is configured for another takes its spending along.

**Cost.** If both the name and the peer change, the link is a new one with a new budget.

**Test.** `spending_follows_link_to_another_peer_and_back`.
