# A delivery query never reached some servers that had the message

**Found by** a model that tested the client interfaces independently, and one that tested the core.

**How it showed.** A later invitee, and a camp that follows only urgent messages, stayed `unanswered`.

**Cause.** The query named the message's recipients, and relays forwarded it without regard to a room's urgent alias.

**Fix.** In a small private room it also names the present servers, and relays forward it to those who follow the urgent messages.

**Cost.** About a byte for each later invitee. An older relay still does not forward it to a camp that follows only urgent messages.

**Tests.** `later_invitee_confirms` in the daemon's `delivery_queries.rs`. `server_that_follows_only_urgent_messages_confirms` is there too.
