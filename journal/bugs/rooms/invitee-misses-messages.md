# An invitee missed messages for good

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** With one cut around an invitation, the invitee never got what another server had sent meanwhile, and showed no gap. That happened if the invitee invited a third server, if the inviter left, if the camp's last user left while a colleague was invited, in a room of over 12 servers, and for the inviter's own held messages.

**Cause.** Only the inviter passed messages on, and it guessed from its present state which of them the invitee had.

**Fix.** An invitation carries a frontier, the rank of each origin's last message that the inviter has shown. Each origin encloses its own later messages that did not name the invitee (`directory/history.rs`). The inviter still forwards, at each first display and also after it has left, for origins that never hear of the invitation.

**Failed attempts.** A prototype that forwarded whatever an enclosure held looped for ever once two servers had invited each other. Forwarding now depends on the first display. The first version sent an origin's whole history if the frontier lacked that origin, as when its messages had expired at the inviter; a model that retested the fix found that. The invitation now also has the inviter's oldest rank, below which only the room's last 100 messages count. Putting the frontier into the replicated marks was rejected, since a state would grow with origins times invitations.

**Cost.** About 7 bytes for each posting origin in each invitation. A concurrent message can reach the invitee twice, from its origin and from the inviter. An origin of an earlier release relies on the inviter alone.

**Tests.** The first four tests and `forwarding_ends_although_two_servers_have_invited_each_other` in `directory/tests/invitations.rs`, and `check_invitees` of the room fuzzer.
