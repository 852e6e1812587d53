# After a disk loss, the retry of a correction brought back an outdated text

**Found by** a model that retested the fix of [retries after a disk loss](../storage/retry-after-disk-loss.md).

**How it showed.** An urgent order had two corrections. A program retried the first, and its text became current again.

**Cause.** The comparison used the request's priority and target. The stored correction has the priority of its target, and names the original.

**Fix.** For a correction, the comparison ignores the priority and uses the original.

**Tests.** `retry_of_a_correction_of_an_urgent_message_is_recognized_after_a_disk_loss` in the daemon's `idempotency_keys.rs`.
