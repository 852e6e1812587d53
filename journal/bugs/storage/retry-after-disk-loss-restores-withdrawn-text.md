# After a disk loss, a retry published a withdrawn text again

**Found by** the model that fixed [the same after a repair](retry-restores-withdrawn-text.md), as its limit.

**How it showed.** An order was withdrawn, and its server lost its disk. The retry of its send got 201, and every camp showed the order again.

**Cause.** Without its key, a retry is recognized by its text, which a withdrawal erases.

**Fix.** The server cannot tell this retry from a new text of that user, so it reports the doubt with 409 `possible_duplicate`, once for each withdrawn message.
A running server answers retries, so only a message from the last 10 minutes of the lost disk's texts counts.

**Cost.** A program that sends no `Idempotency-Mode` can get that refusal for a new text, and has to use another key. A retry that had not reached the server for over 10 minutes before the loss is still saved.

**Test.** `retry_after_a_disk_loss_does_not_publish_a_withdrawn_text_again` in the daemon's `idempotency_keys.rs`.
`known_issue_retry_of_an_old_withdrawn_message_after_a_disk_loss_is_saved` shows the rest. That retry cannot be told from a new text, and doubting it would refuse one for every message that its user has ever withdrawn.
