# Joining an open room sent a private room's history again

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** A server that had once invited another joined an open room. It sent the invitee hundreds of old private messages, more than its history permits. After retention, a new invitation showed deleted messages a second time.

**Cause.** A fetch of history releases every message of an origin again, and the directory took each for new.

**Fix.** Only a first display forwards a message, a record that is shown already gets no answer, and an enclosed message below the end of the expired text is ignored.

**Cost.** None.

**Tests.** `releasing_every_message_again_sends_nothing` in `directory/tests/grants.rs`, and `new_invitation_does_not_show_expired_text_again` in the simulator's `relations/history.rs`.
