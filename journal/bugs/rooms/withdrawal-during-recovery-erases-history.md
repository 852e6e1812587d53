# A withdrawal at a recovering inviter erased its invitee's history

**Found by** a model that tested the core independently on real processes.

**How it showed.** A camp invited one that was off, and was then restored. Another camp withdrew a text. The invitee never got the other texts that had shared an enclosure with it.

**Cause.** An enclosure with withdrawn text is erased, and its origin sends the rest again. A recovering server sends nothing in a private room, but erased it anyway.

**Fix.** It stores the IDs of those messages and their recipients, and sends each once the room is open and the message is back.

**Cost.** None without a disk loss.

**Test.** `invitee_gets_the_rest_of_an_enclosure_that_its_inviter_erases_during_a_recovery` in the simulator's `relations/history.rs`.
