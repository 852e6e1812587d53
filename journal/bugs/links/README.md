# Bugs: links

- [A spent allowance never renewed at a camp that restarted regularly](allowance-clock-not-stored.md)
- [During a key rotation, a link's ends started different sessions](both-ends-take-precedence.md)
- [A metered link that got another peer spent its allowance again](changed-peer-resets-allowance.md)
- [After a restart during a cut, a metered link stayed down for 55 minutes](dials-exhaust-unconfirmed-margin.md)
- [A long message blocked its origin at a camp with short contacts](fragments-only-in-memory.md)
- [A hub with over 24 links left most of its camps out](hub-does-not-dial-leaves.md)
- [Removing one link reset another's allowance](ledger-keyed-by-position.md)
- [A link runs at a twentieth of its rate after a pause](link-slow-after-pause.md)
- [A link exceeds the healthy-path bound for minutes after a fault (open)](link-stays-slow-after-degradation.md)
- [Repeated disk losses can exceed an allowance](lost-disks-exceed-allowance.md)
- [A metered leaf became a root, and made another camp busy](metered-leaf-as-root.md)
- [A camp kept its messages on a spent uplink, beside an idle unmetered link](own-messages-on-spent-uplink.md)
- [A paced link between two regions made camps busy in their local rooms](paced-link-makes-local-rooms-busy.md)
- [Fragments crossed a link twice if it had a parallel one](parallel-links-share-fragments.md)
- [Two links behind a NAT swapped their budgets](parallel-links-swap-budgets.md)
- [A budget of under 40 full frames cannot be spent in a burst (open)](small-budget-is-steady.md)
- [A fully spent allowance got no credit for the time without power](spent-allowance-gets-no-credit.md)
- [Restarts during a cut exceeded a budget](stopped-time-expires-later-spending.md)
- [Stripes spent the allowance of a camp that got none of their messages](stripes-spend-allowance.md)
- [A peer on another peer's former address was ignored](udp-address-reused.md)
- [From 65% of an allowance, an order waited for a returning camp for over half an hour](urgent-backlog-paced-by-allowance.md)
- [From 65% of an allowance, urgent messages were paced like normal ones](urgent-paced-by-allowance.md)
