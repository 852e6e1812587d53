# A program could not send for hours after its server's disk loss

**Found by** a model that reviewed the fix of [retries after a disk loss](retry-after-disk-loss.md), which had caused it.

**How it showed.** While a server fetched its own history, each send with a key and without `Idempotency-Mode` waited 30 s and got 503. That is every keyed send of a program
for 3ade0ca, of `thicket send` and of the bridge example.

**Cause.** Any unknown key was taken for a possible retry until the last lost message was back.

**Fix.** That holds only in the first 5 minutes of the fetching, which to a program is like a later start of the server. `thicket send` retries meanwhile, since it cannot know whether
the key that it is given is new. The bridge example marks a key as new until an attempt may have been saved.

**Failed attempt.** Saving every send after its 30 s. Even a single lost message on a fast link can need longer, and `retry_right_after_a_disk_loss_waits_for_its_message` got a second copy.

**Cost.** A retry whose message needs over 5 minutes to come back saves a second copy, as 3ade0ca documents. No server can avoid both: a new message and the retry of one that has not come back
are the same request in the same state. Only the client knows, and with `Idempotency-Mode: confirm` it never gets a second copy.

**Tests.** `server_that_is_fetching_its_lost_messages_first_accepts_only_urgent_and_new_ones` in the daemon's `idempotency_keys.rs`, and `send_retries_only_while_the_server_is_recovering`.
`known_issue_retry_in_a_long_recovery_duplicates_its_message` shows the cost.
