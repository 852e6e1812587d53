# One user's room changes made a server refuse all urgent messages

**Found by** a model that stress-tested the server independently.

**How it showed.** Twenty rooms with 800 invitees each were accepted, and another user's first urgent message got `origin_backlog`.

**Cause.** Records name no user, so they were charged to nobody, and their limit was above that of urgent messages.

**Fix.** Records are charged to the user whose request caused them. Long room changes have the limit of normal messages, and urgent messages have a quarter that
nothing else counts toward.

**Cost.** The backlog can hold 128 KiB more.

**Test.** `room_changes_of_one_user_leave_half_of_limit_to_others` and `records_cannot_take_reserve_of_urgent_messages` in `admission/backlog.rs`.
