# A restore dropped the messages of a dead or retired camp

**Found by** a model that tested the operator's tools independently on real processes, and by one that retested the first fix.

**How it showed.** A camp reported in a room of two camps after the backup, and then died or was retired. The restore succeeded, and those reports were gone without a gap.

**Cause.** A restore left all later messages to the catch-up, but nobody else had these.

**Fix.** A restore queues every readable message of another origin that the backup lacks, in the table `restored_messages`. The protocol takes 250 in each transaction, in their order of arrival, along the path of a
neighbour's catch-up. Two more facts come from the replaced database's state:

- Each log's descriptor, which no message gives. Without it, the messages are stored, and shown once a record names the log.
- The ranges that its timeline had passed. Otherwise the first sequence number of another room would hold the rest, since only the dead origin can cover it. They exclude unreadable messages, hold only for private rooms and for the open ones
  that the server had been in since the backup, and are taken only if the backup's last cursor is valid in the replaced database. The server vouches to others only for its configured rooms, as after any start.

A tombstone whose withdrawal the restore discards is not queued, since its text is valid everywhere else. Nor is that of an inviter's history, whose other messages the server would never get.

**Failed attempts.** The first version copied only what followed the backup's last message of a log, and so skipped a backlog that an urgent message had overtaken. The second stored the messages of retired camps directly. It
needed the retirement to precede the restore, and hid a later log that nobody named. A model that retested the third found two silent losses, which the earlier versions did not have:

- It trusted the ranges for a room of the backup that the server had left and joined again with a truncated history, and so skipped the messages of that absence.
- It queued the tombstone of an inviter's history, so that the intact one was not fetched.

**Still open.** Without those ranges, a dead camp's messages are stored but wait behind a sequence number of another room, until that camp returns or is retired. That happens in an open room that was joined, or joined again, since the backup,
and after damage to the state or the rooms. We tried using the ranges for every room of the replaced database, and for fetches of history. That showed the messages, but a history that the replaced database had cut short
then passed as whole, without its first messages, so we dropped it. `history_that_the_replaced_database_had_cut_short_is_fetched_whole` shows that, and
`known_issue_restore_holds_messages_of_a_dead_server_in_an_open_room_that_was_joined_since` the open case.

If a withdrawal has erased an inviter's history and that inviter is dead, the history's other texts are stored but not shown, and the inviter's later messages wait for it
(`known_issue_restore_loses_a_dead_inviters_history_of_which_one_text_was_withdrawn`). We tried keeping the erased history with the list of its messages, and showing those from the queue. A model that retested it found a silent loss with a
living inviter: texts that the server had relayed before the backup were in no queue, and the kept tombstone stopped the fetch of the intact history. The old bug needs a dead inviter and
is reported as `catching_up`, so we undid that change.

**Rejected.** Storing every origin's messages directly. Weeks of them would be shown in one transaction, and a notice of a disk loss would not renew the copies that its origin had held.

**Cost.** A restore reads the replaced database's messages twice more, and needs space for the queue. It saves the airtime of fetching them.

**Tests.** The server's `tests/recovery/restored_messages.rs`, and the two `_of_a_dead_server_` tests in `restores.rs`.
