# A text that was read as a preview undid a later leave of a direct room

**Found by** a model that retested the fixes independently on real processes.

**How it showed.** A user read an urgent text that was held behind a backlog, and left the direct room. When the backlog had arrived, the user was back in the room, although nobody had written since.

**Cause.** A leave recorded the rank of the last text that was shown, and any text above it ended the leave. A preview was not counted.

**Fix.** A leave also records the ranks of the urgent texts that have a preview, in the room and in its record. Those do not end it.

**Rejected.** Raising the leave's rank to that of the preview would hide an earlier normal text in the same backlog, which the user has not seen.

**Cost.** About 6 bytes in the leave for each such preview, up to 256.

**Test.** `previewed_text_does_not_end_a_later_leave_but_an_unseen_one_does` in the simulator's `relations/history.rs`.
