# In a large room, the invitee of a new administrator missed the latest texts

**Found by** a model that tested the core independently on real processes.

**How it showed.** A camp was invited and appointed, and invited another while its own history was still arriving. That camp lacked the last texts for good.

**Cause.** An invitation includes the frontier of the inviter's own, so the invitee drops what its subscription brings from below it. The inviter left exactly those messages to that subscription.

**Fix.** An inviter forwards a message from below its own invitation's frontier whether or not the invitee has subscribed.

**Cost.** An inviter that has itself returned to the room can send an earlier invitee up to 100 messages a second time.

**Test.** `inviter_of_large_room_passes_on_its_own_history_that_arrives_after_its_invitation` in `directory/tests/invitations.rs`.
