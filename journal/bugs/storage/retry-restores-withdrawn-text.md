# After a repair, a retry published a withdrawn text again

**Found by** a model that retested the fix of [retries after a repair](retry-after-repair.md).

**How it showed.** A message was withdrawn, and a repair lost its idempotency key. Its retry got 201, and every camp showed the text as a new message.

**Cause.** Without a key a retry is recognized by its text, which a withdrawal erases.

**Fix.** If a repair has lost the key of a withdrawn message from its user's last 10 minutes in a room, that user's next keyed text there gets 409 `possible_duplicate`.

A model that retested this withdrew two, and the first retry used up both. Each now causes a refusal of its own.

**Cost.** Such a refusal can hit a new message. [A disk loss](retry-after-disk-loss-restores-withdrawn-text.md) has a narrower rule.

**Test.** `retry_after_a_repair_does_not_publish_a_withdrawn_text_again` in the daemon's `idempotency_keys.rs`.
