# A copy that a parent had requested was not renewed after that parent's death

**Found by** a model that reproduced the known bugs on real processes.

**How it showed.** A message to a camp that was off had one copy beyond its origin, at the root of its tree. The root closed for good, the origin reported nothing
unsent and was closed too, and the message was lost. With only metered links, the copies of a silent holder were never renewed either.

**Cause.** The origin remembered the holder only of the messages that an `Offer` had placed.

**Fix.** It records the holder of every message that leaves its backlog or returns after a disk loss (`replication/second_copies.rs`). An entry is one range for a holder, a log and an
audience, so its size does not depend on the number of messages. The exact messages are read from the store only when their holder is gone. [Acknowledgements](../../durability.md) have since replaced these rules.

**Options that were rejected.**

- Exact ranges of the messages whose recipients are unreachable. This was written, and failed `heap_does_not_grow_while_peer_is_down_for_days` with 22 kB in three days.
- Counting everything that a silent holder has confirmed. A camp with one link would report its whole history as unsent in every cut, and each death of a relay would send that history again.

**A hole in the first version.** A new session checked the holder for a rollback only if a recipient was already unreachable. The fuzzer's new check of only copies found that (seed 100770027), and the latest
audiences are now always checked (`rollback_of_holder_is_noticed_although_recipient_seemed_reachable`).

**Two more.** A model that retested the fix on real processes lost a message in three ways. One reachable member ended the renewal, although it followed only urgent messages, or was the holder itself. And a
recipient was reachable for over an hour with a longer backlog. An audience with an unreachable server now needs three reachable ones, and a message is tracked for a day of reachability
(`reachable_member_does_not_end_renewal_for_unreachable_one`, `copy_is_renewed_for_recipient_that_was_reachable_but_behind`).

**Limits.** [Three more ways to lose a copy](origin-guesses-delivery.md) remained after this fix.

**Cost.** One small state value is written with each confirmation. When a holder is gone, the messages of rooms without another reachable server cross one more link,
among them the retained history of rooms that only this server has.

**Test.** `requested_copy_is_renewed_after_death_of_root`, `requested_copy_is_renewed_over_metered_link_after_an_hour`, `cut_off_origin_counts_only_copies_whose_recipients_were_unreachable` and
`death_of_root_causes_no_copy_of_delivered_message`.
