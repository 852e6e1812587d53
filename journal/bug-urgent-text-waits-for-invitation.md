# An urgent text to a new invitee waited for the whole backlog

**Found by** a model that tested the clients independently on real processes.

**How it showed.** A camp with a backlog created an invite-only room, or invited a camp, and sent an urgent text there. The invitee saw neither for as long as the backlog lasted. The same held for an urgent direct text
to a user whose leave the sender had not heard of.

**Cause.** An invitation has normal priority, and the urgent repetition of a key had only the room's exits. Only a shown text ended a leave, and no preview.

**Fix.** Before an urgent text, a server repeats the whole state as urgent to the servers that have not answered its normal invitations. A preview ends a leave of a direct room.

**Cost.** One more whole state for each such invitation. A state of over 4,000 bytes still waits for the backlog, since its parts take effect only in order.

**Tests.** `urgent_private_message_brings_its_readers_membership_past_a_backlog` in the simulator's `relations/history.rs`.
