# A Matrix client missed late messages in a room that it had left before 16 others

**Found by** the model that wrote [the fix for a rejoin](../clients/rejoined-client-drops-late-messages.md), as its limit.

**How it showed.** After such a rejoin, matrix-js-sdk lacked an urgent message, and showed a withdrawn text and one that had been corrected.

**Cause.** A sync token has to fit in a URL, so it lists only 16 left rooms. Any other room was taken to be new to the client.

**Fix.** The token records that it has dropped a room. From then on, each new room that it does not list gets an empty, limited timeline in the next sync, on which the client reads the history again.

**Rejected.** Treating such a room as left at the oldest dropped position. A room that is really new would then be shown in order of arrival.

**Cost.** Such a client reads the end of each new room twice, and all its rooms if over 16 are new at once. A token of 3ade0ca lists no rooms, so a leave from before the upgrade is not covered.

**Test.** `room_that_was_left_before_many_others_is_read_again_after_a_rejoin` in the daemon's `matrix_sync.rs`.
