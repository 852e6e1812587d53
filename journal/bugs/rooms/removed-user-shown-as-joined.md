# A sync showed a removed user as joined again

**Found by** a second model that tested the clients independently.

**How it showed.** A message from before a removal arrived after it, with a join event.

**Cause.** Each sender of an open room was inferred to be a member.

**Fix.** Removed users are not.

**Cost.** None.

**Tests.** `late_message_of_a_removed_user_does_not_make_that_user_a_member` in the daemon's `matrix_sync.rs`.
