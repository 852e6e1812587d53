# An unrelated dead camp kept private rooms closed

**Found by** a model that reproduced the known limits on real processes, and one that retested the rooms.

**How it showed.** After a restore, a direct room answered 503 for as long as a camp that was never in it had a missing message. The retry of a discarded send got 503 too.

**Cause.** Both recoveries ended only when no message of any origin was missing, and all private rooms opened together.

**Fix.** The recoveries end once history has stopped arriving and the own logs are complete. A room that has a server with an incomplete log then stays closed by itself, since the missing message may remove a user, and opens when that log is complete. An event's ID records how far each such room of its user was sent.

**Failed attempts.** The first fix ignored only the camps that are in no private room, so a dead camp in one room still kept the others closed. One cursor for all private rooms cannot follow rooms that open at different times: it repeats the early ones or skips the late ones.

**Cost.** One stored entry for each room that stays closed, and about 40 characters in its users' event IDs meanwhile.

**Tests.** `dead_camp_outside_private_rooms_does_not_prolong_recovery` and `incomplete_log_keeps_only_the_private_rooms_of_its_origin_closed` in the server's `tests/recovery/access.rs`, and `room_that_waits_for_a_dead_camp_opens_after_the_others_and_is_streamed_once` in the daemon's `closed_rooms.rs`.
