# An oversized room update blocked the rest of its file

**Found by** a model that tested the operator's procedures independently.

**How it showed.** With 300 administrators, `roster apply` answered 503 and never sent the updates that followed.

**Cause.** Nothing compared an update with the largest message before it was sent.

**Fix.** `provision` refuses the room before it writes anything, and a server checks every update of a file before it sends one.
`provision` also refuses a new camp whose name has an `@`, since its users could not be addressed.

**Test.** `camp_name_with_at_sign_and_oversized_room_are_refused` in `thicket-server/tests/daemon/provisioning.rs`.
