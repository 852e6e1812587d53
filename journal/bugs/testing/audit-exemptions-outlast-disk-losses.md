# The audit's exemptions outlasted their disk losses

**Found by** a model that read the checks.

**How it showed.** No server bug showed it. A default run has a disk loss at nearly every server, and from then on four checks accepted
anything there. Five defects that were inserted into a correct record passed.

**Cause.** Each exemption asked whether a server had ever lost a disk, and not whether that loss could explain the observation.

**Fix.**

| Check | Now exempt |
|---|---|
| `check_delivery`, `check_gaps` | A message from while the server had left, only if its inviter had not caught up from its last disk loss before the send |
| `check_order`, `recovered` | A message that its origin lost, or wrote before it had caught up |
| `check_order`, `history` in a private room | A message that its origin lost, or wrote before the server had streamed, in order, one that this origin wrote there after the server's loss |
| `check_removals` | A refusal from before the server had the room back. After a real removal: an undiscovered rollback, or losses at both the user's and the administrator's server |

**Failed attempt.** `recovered` was first allowed only for a message that its origin had lost. One of five runs of the audit broke that rule.
A wiped server wrote three messages while its only neighbour was rolled back. Another server had shown the origin's earlier logs, had no
chain of predecessor entries to them, and marked the three. That is the second case in [the protocol](../../../docs/protocol/transport.md), so the rule was wrong.

**Test.** Five more entries of `MUTATIONS` in `tests/audit/mutations.py`. Seven recorded runs with 11 or more disk losses each have no violation.
