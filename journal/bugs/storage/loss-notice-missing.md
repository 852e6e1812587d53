# Known losses of unsent messages had no notice

**Found by** a model that tested storage independently, and one that reproduced the known limits.

**How it showed.** Five acknowledged messages vanished after `restore --discard-unsent`, or after a kill, and no server showed a gap or a notice.

**Cause.** Only a neighbour's proof caused the notice, through a flag in memory.

**Fix.** A restore, a repair and a detected rollback store that a notice is due. The flag is cleared after the notice is saved.

**Cost.** A restore onto an empty disk always sends a notice. A kill between the notice and the flag repeats it.

**Tests.** `discarded_messages_get_notice_although_no_neighbor_knows_of_them` and `kill_after_any_commit_drops_neither_revocation_nor_notice` in the server's `tests/recovery/access.rs`.
