# A gap vanished once its origin had left the room or was retired

**Found by** models that tested the operator's procedures and the clients' records independently.

**How it showed.** A camp died with unsent messages and was retired. Seven of 12 acknowledged messages were gone, and no page
listed a gap.

**Cause.** A gap was shown only in the rooms that have its origin now.

**Fix.** It is shown in every room that the origin was ever in. A gap's rooms are unknown, so one may now appear in a room that
its origin had left before.

**Test.** `gap_stays_visible_after_its_origin_has_left_or_is_retired` in `thicket-server/tests/daemon/roster_changes.rs`.
