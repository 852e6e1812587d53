# The first changes of wire version 8, together

Cheap subscriptions, lazy announcements, resuming nets and acknowledged durability were each measured alone. This compares their sum, at 12d61040, with 0.3.0.
All figures are from the simulator, with 300 servers, in seconds. Each is **one run, of seed 501**, so a worst server's change of a third can be chance. An outside checker found no violation in any.

| Scenario | p99 | Bystanders' p99 | Worst server as a bystander | Sends refused |
|---|---|---|---|---|
| `mixed` | 66 → 58 | | 192 → 152 | 0 |
| `mixed-faults` | 1,803 → 1,614 | 127 → 106 | 2,021 → 924 | 0 |
| `peak` | 35.9 → 36.3 | | 54 → 56 | 0 |
| `headquarters` | 41.3 → 43.1 | | **187 → 269** | 0 |
| `new-rooms` | 64 → 61 | 51 → 51 | 437 → 321 | 0 |
| `slow-links` | 39.2 → 39.4 | | 102 → 76 | 0 |
| `metered` | 29.6 → 29.6 | | 65 → 58 | 0 |
| `overload` | 69 → 73 | | **224 → 255** | 22,789 → 22,498 |
| `long-fades` | 170 → 140 | | 391 → 265 | 0 |
| `nets` | 135 → 130 | | **287 → 415** | 0 |
| `nets-chaos` | 1,974 → 1,106 | 1,600 → 812 | 5,272 → 4,846 | 225 → 0 |

The longest catch-up on `mixed-faults` fell from 2,868 to 2,157.

## What got worse

The three bold figures are over 10% worse, and none is traced. They were accepted because the main job's worst bystander halved, but they come first in the next measurements.

- On `nets` the worst server had 338 with the changes to nets alone and 329 with durability alone. Durability's records queue on a stalled net, and should replace each other.
- On `headquarters` it had 208 and 222 at two earlier commits. [Three seeds](scope.md#headquarters) show that this was noise.
- Before durability, `mixed-faults` had a bystander p99 of 90 and `mixed` a p99 of 55. So durability may cost the main job's bystanders a sixth.

## Outside cases that need a new set-up

Six outside scripts wait for `unsent_count` to reach 0 while only one neighbour can hold the message, which no longer happens: three on second copies, two on long backlogs, and one on key replacement.
They have to wait for `unforwarded_count` instead. Until then they show nothing.

## Two late fixes that broke other tests

- Resending a cut-off parent's lineage records raised the worst delay of the overloaded net's known issue above its bound, to 7,363 s. Only records of earlier logs can have lost their acknowledgement, so only those are resent.
- Requesting an acknowledgement for every report of unreachable servers failed `members_are_not_up_to_date_while_message_waits_for_net_on_its_way_to_root`: the message arrived by 7,250 s, and its
  recipients reported catching up until 11,250 s. The request is now made only where shared airtime or a budget makes probes rare, which leaves that scenario as it was. The status lingered because [the message was sent again](freshness.md#the-status-that-lingered-on-a-net-of-100-bps).
