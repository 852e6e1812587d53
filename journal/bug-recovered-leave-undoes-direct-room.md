# A leave from a lost disk closed a direct room that was opened again

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A server went back to an old image. Its user opened a direct room and wrote in it. The leave that the image lacked returned, and took the user out.

**Cause.** A join cancels only the leaves that it knows.

**Fix.** A server cancels a leave that it receives for a user who has opened that direct room since the present start, since that leave must be older.

**Cost.** None. After another restart before the leave returns, the leave still wins, until either user opens the room or the peer writes.

**Tests.** `recovered_leave_does_not_undo_later_opening_of_direct_room` in `directory/tests/recovery.rs`.
