# One user's room changes made a server refuse all urgent messages

**Found by** a model that stress-tested the server independently.

**How it showed.** Twenty rooms with 800 invitees each were accepted, and another user's first urgent message got `origin_backlog`.

**Cause.** Records name no user, so they were charged to nobody, and their limit was above that of urgent messages.

**Fix.** Records are charged to the user whose request caused them, so one user can fill half of their limit of 768 KiB. Short or urgent ones, such as a removal, have 128 KiB more.
Urgent messages have a quarter that nothing else counts toward.

**Failed attempt.** Giving long room changes the limit of normal messages, which refused them earlier than the documents promise.

**Cost.** The backlog can hold 256 KiB more. One user's records can leave others 128 KiB for normal messages.

**Test.** `room_changes_of_one_user_fill_half_of_their_limit_and_leave_space_for_others` and `records_cannot_take_reserve_of_urgent_messages` in `admission/backlog.rs`.
