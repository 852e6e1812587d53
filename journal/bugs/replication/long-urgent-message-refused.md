# An urgent message was refused for its length alone

**Found by** a model that compared the documents' promises with each other.

**How it showed.** While normal messages congested a link, the only urgent message of its camp, with 2,500 characters, got `message_length`.

**Cause.** One such message would have spent its camp's whole urgent quota, so it had none, and counted as a normal one.

**Fix.** Such messages have a quota of their own at the same rate, without a burst. The first is accepted, and the next once its cost has passed: after 5 minutes for 2,000 characters.
They are also refused while the root reports too many urgent messages. The quota for short ones is untouched.

**Cost.** The camp's next order waited for the long message, as on an idle link, [until that was fixed](order-behind-long-urgent-text.md). In the simulator on 300 bps, with uncoded text, that was 114 s after 3,000 bytes and 296 s after 8,192,
against 21 s when the long one was refused. Normal messages on that link wait too. The limit on length under a price now applies only to normal messages and to urgent ones beyond their quota.

**Tests.** `long_urgent_messages_are_refused_under_congestion_only_if_they_are_too_many` in the simulator's `overload.rs`, and `long_urgent_message_cannot_spend_quota_of_server`.
