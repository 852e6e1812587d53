# Each message of a large private room crossed a new invitee's link twice

**Found by** a model that retested the fixes independently on real processes.

**How it showed.** A camp was invited to an existing private room of over 12 camps, and joined. For the messages that another member wrote in the next 20 minutes, its link carried 1.92 times the bytes
of a founding member's link. It takes no fault. Release 3ade0ca sends each message once.

**Cause.** An invitee may pass a message in its origin's log before it subscribes. Since e2056c6, the inviter therefore enclosed every message that was sent up to 20 minutes after
the subscription. It could not tell which of those the subscription had delivered.

That rule also compared two camps' clocks, and lost the message if the origin's was ahead.

**Fix.** Only the invitee knows what it has passed. When it subscribes, it reports its position in each origin's logs (`directory/log_ends.rs`). The inviter, and an origin that has lost its disk, send
exactly the messages before that position. If a whole state reveals an origin that was invited at the same time, the invitee reports that one too.

**Rejected.** A backfill by the invitee would fetch every other room's messages in that range again. An origin could name the invitee in its first message as proof that it knows of it. But 3ade0ca never
would, so its messages would be forwarded for ever, and the proof would expire with the text.

**Cost.** One record to the room's servers for each later invitee of a large room, with about 8 bytes for each server. An invitee that runs 3ade0ca reports nothing, and gets this second copy only until its
subscription is known, as in that release.

**Tests.** `new_invitee_of_large_room_is_sent_each_text_once` and `inviter_forwards_passed_text_of_a_concurrent_invitee_whose_clock_is_ahead` in `directory/tests/invitations.rs`.
