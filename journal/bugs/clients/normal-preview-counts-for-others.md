# A colleague's held message counted as previewed for everybody

**Found by** a model that tested the client interfaces independently.

**How it showed.** After a restart during a cut, a normal message was read and `[Previewed above]` for users who never got a preview, so Matrix
clients did not notify.

**Cause.** Only its sender gets the preview of a normal message, but the read state and the Matrix event ignored that.

**Fix.** Only an urgent preview passes its read state on, and each view is adapted to its reader.

**Cost.** None.

**Tests.** `preview_of_a_normal_message_does_not_count_for_other_users` in the daemon's `previewed_messages.rs`.
