# A delivery query confirmed a camp that had only relayed the message

**Found by** a model that tested the core independently on real processes.

**How it showed.** A relay of a private room was invited to it over 100 messages after an order. "Who has it?" confirmed that camp, whose member could not read the order.

**Cause.** Queries had begun to ask later invitees, and a server answered from whether it stored the message. A relay stores it encrypted.

**Fix.** A server confirms a private message only if that names it, is held there, or has been shown.

**Cost.** None.

**Test.** `later_invitee_that_has_only_relayed_a_text_does_not_confirm_it` in the simulator's `relations/history.rs`.
