# Removing one link reset another's allowance

**Found by** a model that tested the protocol's core independently.

**How it showed.** A dead radio link was removed from beside a satellite link with 50 kB a day. That link then carried 66 kB in 30 minutes.

**Cause.** A ledger, and the peer's record of it, were keyed by the link's position among the links to that peer. A modem's ledger was keyed by position too.

**Fix.** `link/ledger_indexes.rs` stores the name that belongs to each index. Older ledgers get the names at their positions. A budget with an unknown name
takes over the fullest ledger whose name is gone.

**Cost.** A new metered link that replaces one to the same peer starts with that one's spending.

**A second bug.** If the replaced link was added again within its window, it started empty and could exceed its budget. The model that wrote the first fix found that by reading. A name whose
ledger is taken over now keeps a copy, which ages with its successor's clock and is added to the ledger that the name gets when it returns.

**Test.** `replaced_link_or_modem_that_is_added_again_has_its_spending`, `spending_follows_link_or_modem_through_removal_reordering_and_renaming` and `ledgers_without_names_keep_their_positions_unless_links_were_removed`.
