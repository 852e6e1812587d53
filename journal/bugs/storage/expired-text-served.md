# Expired text was still streamed and unread

**Found by** a second model that tested the clients independently.

**How it showed.** On a quiet camp, an urgent message that retention had deleted stayed in streams and in the unread count.

**Cause.** Nothing invalidated the copies in memory.

**Fix.** A trigger counts deleted rows, and the feed drops its copies when the count changes.

**Cost.** One more write for each deleted row.

**Tests.** `expired_message_is_neither_streamed_nor_unread` in the daemon's `incomplete_answers.rs`.
