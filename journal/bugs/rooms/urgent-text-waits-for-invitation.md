# An urgent text to a new invitee waited for the whole backlog

**Found by** a model that tested the clients independently on real processes.

**How it showed.** A camp with a backlog created an invite-only room, or invited a camp, and sent an urgent text there. The invitee saw neither for as long as the backlog lasted. The same held for an urgent direct text
to a user whose leave the sender had not heard of.

**Cause.** An invitation has normal priority, and the urgent repetition of a key had only the room's exits. Only a shown text ended a leave, and no preview.

**Fix.** Before an urgent text, a server repeats the whole state as urgent to the servers that have not answered its normal invitations. A preview ends a leave of a direct room.

**Failed attempts.** At first the repeated state had the known log of the latest invitation, which vouched for all of that server's invitations. After a disk loss, a new account thus got an earlier account's
invitation, as a model that retested the fix found. A whole state now names the user for whom a log counts
(`repeated_invitation_gives_no_new_account_an_invitation_from_before_the_disk_loss` in `directory/tests/recovery.rs`).

The repeated state also lacked the invitation's frontier, as the same model found. In a room of over 12 servers, the invitee subscribed ahead of its backlog, and showed all 160 earlier messages
in that backlog instead of the last 100. The inviter now stores a server's first invitation, and attaches it to a repetition for that server alone
(`repeated_invitation_to_large_room_gives_no_texts_from_before_the_history` in `directory/tests/invitations.rs`).

A model that tested that change found two more faults. One whole state for each invitee delayed an urgent text by 267 s at 100 bps, with 14 invitees. One record now has all their frontiers
(`urgent_text_waits_for_one_repetition_of_many_invitations`). And a second inviter had no frontier to repeat, so every server now keeps those of unanswered invitations (`second_inviter_repeats_the_frontier_of_the_first_invitation`).

A state of over 4,000 bytes still waited for the backlog, since its later parts took effect only when their log released them. A held part now takes effect once the part before it has.

**Cost.** One more whole state before the first urgent text after such invitations, with the frontier of each server's first invitation to an existing room.

**Tests.** `urgent_private_message_brings_its_readers_membership_past_a_backlog` in the simulator's `relations/history.rs`.
