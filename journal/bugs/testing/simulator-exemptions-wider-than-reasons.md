# The simulator's exemptions were wider than their reasons

**Found by** a model that read the checks.

**How it showed.** No server bug showed it. Each of these cases switched a check off for more than it could explain.

| Check | Was exempt | Is exempt |
|---|---|---|
| Delivery after the origin's death | Every held message, and every server outside the largest component | A held message, only if a predecessor has no reachable copy or is missing from the history |
| Order in a run-time room | `history`, for ever after a disk loss | Only messages that were sent before the server showed the room in order again |
| False gaps | Every distant copy, if any node had a record of the search in transit | Only copies to which every path leads through such a node |
| Idle control traffic | All links, if any had an allowance | Only the directions whose sender has an allowance |
| The healthy-path bound | Everything after the first fault | From a fault's start until 15 minutes after its end. A clock step excuses nothing |

**Cost.** A run with faults now follows the trees between its faults too, which takes CPU time.

**Still wide.** The bound is not checked in a federation with a net. A fault suspends it on all paths, and not only on those that it touches.
Checking it from 5 minutes after a fault failed, which is [a bug](../links/link-stays-slow-after-degradation.md).

**Tests.** In `thicket-sim/tests/simulation/defective_nodes.rs`:

- `detects_message_of_dead_origin_that_stays_held_although_its_predecessors_are_reachable`
- `detects_undelivered_message_of_dead_origin_outside_largest_component`
- `detects_reordering_marked_as_history_after_room_is_recovered`
- `detects_gap_for_distant_copy_although_search_is_in_transit_elsewhere`
- `detects_control_records_on_idle_link_although_other_link_has_allowance`
- `detects_sender_that_leaves_healthy_link_idle_after_fault`
