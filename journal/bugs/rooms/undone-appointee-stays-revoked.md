# A user whose appointment was undone could never administer the room

**Found by** a model that tested the core independently on real processes.

**How it showed.** A removed administrator's appointment was undone. Later no named administrator was left, so every member was one. That appointee's invitation was accepted, and then undone too.

**Cause.** The ID that marks a user's changes changed only when a removal or a demotion was ended.

**Fix.** It also changes with the reversal of an appointment, so what the user does with knowledge of that stands.

**Cost.** None.

**Test.** `user_whose_appointment_was_undone_administers_a_room_without_named_administrator` in `directory/tests/revocations.rs`.
