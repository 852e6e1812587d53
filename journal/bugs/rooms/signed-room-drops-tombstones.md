# A withdrawn message vanished from a signed room

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** A server that got a tombstone before its withdrawal never listed that message. The tombstone of a correction was never listed in a signed room, and elsewhere lost its target and who withdrew it.

**Cause.** An unproven tombstone was dropped, and a correction's tombstone did not name its target.

**Fix.** An unproven tombstone is pending. The tombstone of a correction has the corrected message's ID, whose withdrawal proves it. A tombstone in a history also replaces a text that the invitee has stored as a relay, which the room fuzzer and a retest both found unlisted.

**Cost.** About 8 bytes in such a tombstone. A modified relay can present a message as a withdrawn correction of the same origin, where it could already withhold it.

**Tests.** `withdrawn_message_and_its_correction_are_listed_after_a_cut` and `invited_relay_lists_a_message_that_was_withdrawn_after_it_had_relayed_it` in the simulator's `relations/history.rs`.
