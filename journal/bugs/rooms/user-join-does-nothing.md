# `user join` reported success without joining

**Found by** a model that tested rooms independently on real processes.

**How it showed.** An invitation arrived before its account was added. `user add --room`, `user join` and `user import` then exited with 0, and the user was not in the room.

**Cause.** The commands accepted the membership `unknown`. That stands for a lost account, which they can give back, and also for an invitation that the server has declined.

**Fix.** They refuse the second case, and say that an administrator must invite the user.

**Cost.** None.

**Tests.** `operator_cannot_join_an_account_whose_invitation_was_answered_as_unknown` in the daemon's `room_accounts.rs`.
