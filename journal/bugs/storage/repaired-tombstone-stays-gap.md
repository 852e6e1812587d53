# After a repair, a signed room showed gaps for its own withdrawn messages

**Found by** a model that retested the repair on real processes.

**How it showed.** The gaps stayed until the next restart.

**Cause.** A tombstone that returns before its withdrawal is deferred. The withdrawal then fills its old position, which is no first display, so nothing retried the tombstone.

**Fix.** Every verified withdrawal that reaches the timeline retries the deferred tombstones of its room, whether or not it is new there.

**Test.** `own_tombstone_of_a_signed_room_returns_to_its_position_after_a_repair` in the server's `tests/recovery/pages.rs`.
