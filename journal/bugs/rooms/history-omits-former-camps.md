# A seeded room's history omitted its former camps

**Found by** models that tested rooms and the operator's procedures independently.

**How it showed.** A camp that replaced another in a room never got that camp's messages, and `has_earlier` was false.

**Cause.** History was fetched from the present servers only.

**Fix.** It is fetched from every server that a known version of the room lists. That set is derived from the stored updates,
since a new field in `roster.toml` would make the previous release refuse the file.

**Test.** `added_camp_gets_the_history_of_a_camp_that_has_left_the_room` in `thicket-server/tests/daemon/roster_changes.rs`.
