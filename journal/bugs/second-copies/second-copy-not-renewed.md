# A forwarded message silently returned to one copy

**Found by** a model that reproduced the known bugs on real processes.

**How it showed.** A root's message to a camp that was off had one copy, at a neighbour outside the room. That neighbour was wiped or closed, the root reported
nothing unsent and was closed, and the message was lost.

**Cause.** The list of offered messages was in memory, held 256, and was used only in a new session with the same neighbour.

**Fix.** `replication/second_copies.rs` stores them by neighbour. A new session repeats the last 256, and a `Fetch` of one marks all as lost, as the neighbour's
notice of a disk loss does. They also count as unsent while that neighbour is retired or has been silent for 300 s. Repeating all offers in each session was
rejected: a root's messages to its own rooms can be thousands of ranges.

**Cost.** One more copy of those messages for each lost or silent holder. Messages that were offered before the upgrade are not tracked, nor are those that a
neighbour had requested.

**Test.** `all_offered_messages_are_renewed_after_restart_of_origin_and_disk_loss_of_holder` and
`offered_message_is_renewed_at_other_neighbor_while_its_holder_is_silent`.

**Replaced.** That record left out the copies that a neighbour had requested. [A record of all copies](requested-copy-not-renewed.md) has taken its place.

**A regression.** The first version renewed a silent holder's copies over the fastest link. A model that retested it lost 49 kB of a daily 80 kB to a cut of 5 minutes, and its live messages were stranded. Offers now prefer
a link without an allowance, a holder that is reachable over other links is not absent, and silence alone causes no copy over a metered link (`silence_of_holder_spends_no_allowance_on_old_copies`).
