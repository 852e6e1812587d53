# An unrelated dead camp kept private rooms closed

**Found by** a model that reproduced the known limits on real processes, and one that retested the rooms.

**How it showed.** After a restore, a direct room answered 503 for as long as a camp that was never in it had a missing message. The retry of a discarded send got 503 too.

**Cause.** Both recoveries ended only when no message of any origin was missing.

**Fix.** The rooms open once history has stopped arriving, and the own logs and those of the private rooms' servers are complete. The database's recovery needs only the own logs.

**Cost.** The rooms still open together, so a dead camp in one private room keeps the others closed.

**Tests.** `dead_camp_outside_private_rooms_does_not_prolong_recovery` in the server's `tests/recovery/access.rs`.
