# A retry after a disk loss duplicated a message that had come back

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** The origin showed its recovered order, and saved the retry as a second one.

**Cause.** Keys do not cross the links.

**Fix.** A keyed send that equals a recent own message without a key gets 409 `possible_duplicate`, naming that message. The key is then bound to it,
so its retries get the same answer and another key sends the text. This is a partial fix: a retry before the message has come back still duplicates
it, since the origin cannot know of it, and refusing sends until every camp has answered would silence a cut-off camp.

**Rejected.** Answering 201 with the old ID, which would swallow a second "OK". A digest of the key in each message, which needs a new wire format and
about 4 bytes on every link.

**Cost.** Up to 500 row lookups for each keyed send. After a disk loss, a deliberate repetition of a text is refused once.

**Tests.** `retry_of_a_message_that_has_returned_after_a_disk_loss_is_not_saved_again` in the daemon's `idempotency_keys.rs`.
