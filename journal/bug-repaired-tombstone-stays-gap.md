# After a repair, a signed room shows gaps for its own withdrawn messages

**Status.** Open, and not attempted.

**Found by** a model that retested the repair on real processes.

**How it shows.** The gaps stay until the next restart.

**Cause.** A tombstone that returns before its withdrawal is deferred. The withdrawal then fills its old position, which is no first display, so nothing retries the tombstone.

**Test.** `known_issue_own_tombstone_of_a_signed_room_stays_a_gap_after_a_repair` in the server's `tests/recovery/pages.rs`.
