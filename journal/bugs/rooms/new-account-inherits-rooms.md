# A new account inherited an earlier account's invitations and roles

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** After a lost disk, a new account with an earlier name read that user's direct messages, accepted an invitation, and administered an open room.

**Cause.** An invitation names an account only once the server's answer has left, 30 s later. A role in an open room has only the name.

**Fix.** An account counts as new until the server has caught up after it was added. Until a server has caught up after a disk loss, an unanswered invitation or a role for a missing or new account waits for `thicket user restore-rooms` (`directory/accounts.rs`). A change for the users of one server names that server's newest log, which shows whether it is from after the loss.

**Failed attempts.** Suspending every role that arrives during a recovery also voided a new appointment, which an existing test showed. Send times have only minutes, and the clocks of camps differ. One flag for both roles let a poster grant revive an administrator, which a retest found. Another found that a backup from the installation kept its accounts new, and that the newest log was taken from the order of loading. Binding such an invitation to a made-up account was rejected, since a later restore of the real account would not have ended that.
Clearing the marks before the comparison with the replaced database made the backup look like another branch, which locked every account. Two existing daemon tests showed it.

**Cost.** About 8 bytes in such a change. An invitation that is really meant for a new account, arrives during the recovery and does not name the present log is reported as `unknown` and needs that command or another invitation. Other servers still list the name as an administrator.

**Tests.** `new_account_gets_unanswered_invitation_and_role_only_from_the_operator` in `directory/tests/recovery.rs`, and `account_added_after_disk_loss_does_not_read_unanswered_direct_room` in the daemon's `room_accounts.rs`.
