# A destroyed message was marked as forwarded

**Found by** a model that reviewed the causes of other bugs.

**How it showed.** The retry of a send that a repair had destroyed got 201 with the old ID, and nobody ever saw the message.

**Cause.** The flag was set for any own message that was not in the backlog.

**Fix.** The flag is set only for a stored message, so the end of the recovery deletes the idempotency key and the retry saves the message.

**Cost.** None.

**Tests.** `destroyed_message_is_not_marked_as_forwarded` in the store's `reconciliation.rs`.
