# A retry after a repair saved a second message

**Found by** a model that retested the fix of [retries after a disk loss](retry-after-disk-loss.md), which had caused it for the web page.

**How it showed.** The pages of `sent_messages` were damaged and repaired. The retries of the web page and of a Matrix client were saved again.

**Cause.** Both took a token that still worked as proof that no key was lost, and skipped the comparison of texts. A repair loses keys and keeps the tokens.

**Fix.** The repair marks the texts whose keys it has lost, and every keyed send is compared with those.

**Rejected.** Revoking every token, which would sign a whole camp out for one page of old keys.

A repair that loses the message too is [another bug](retry-after-repair-of-its-message.md).

**Tests.** `retry_with_the_same_token_is_recognized_after_a_repair_has_lost_its_key` in the daemon's `idempotency_keys.rs`.
