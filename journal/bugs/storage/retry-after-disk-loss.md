# A retry after a disk loss saved a second message

**Found by** a model that reproduced the known limits on real processes. The audit showed that the first fix missed most cases.

**How it showed.** The origin showed its recovered order, and saved the retry as a second one.

**Cause.** Keys do not cross the links.

**Fix.** A keyed send that equals an own message without a key gets 409 `possible_duplicate`, naming that message, and the key is bound to it. A table indexes those
messages, whatever their age. While the server fetches its lost messages, a send with an unknown key waits, and for 5 minutes a normal one then gets 503.
A client can do better than the server, since a disk loss ends its token: with `Idempotency-Mode` it says that its key is new, or asks only for a confirmation.
The web page does that, so it is never kept waiting, and never sends a second copy without a warning.

**Failed attempt.** The first fix searched the room's last 500 rows for messages of the last day, and did not wait. In the audit, 8 of 9 retries came before their message.
A busy room also has 500 new rows in minutes. The second fix answered 503 until the end of the recovery, which [refused new messages for hours](new-message-refused-during-recovery.md).

**Rejected.** Answering 201 with the old ID, which would swallow a second "OK". A digest of the key in each message, which servers of wire version 7 cannot read, and which costs a
fifth of a typical message. Withdrawing the second copy once the first returns, since a reader would take the order for cancelled, and it may be no copy.

**What cannot be fixed.** Take a cut-off server on an empty disk, and a request with a key and no mode. In one history the camp is new, and the send must be accepted. In the other the lost disk
had that key, and the answer must be an ID that only other servers know. The server's state and the request are the same in both. The same holds for a connected server
until the message has come back.

**Cost.** After a disk loss, a program that sends keys without a mode gets 503 for normal messages for up to 5 minutes, and one refusal for a text that it has sent before. In a server's first 30 s on
an empty disk, such a send waits for the neighbours. Each own message writes two more pages.

**Tests.** In the daemon's `idempotency_keys.rs`: `retry_of_a_message_that_has_returned_after_a_disk_loss_is_not_saved_again`, `retry_right_after_a_disk_loss_waits_for_its_message`
and `cut_off_server_confirms_only_the_keys_that_it_has`.
`known_issue_retry_at_a_cut_off_server_with_a_lost_disk_duplicates_its_message` shows the rest. For the page, `test_retry_at_a_cut_off_server_with_a_lost_disk_warns_before_it_sends_again` in `test_page_drafts.py`.
