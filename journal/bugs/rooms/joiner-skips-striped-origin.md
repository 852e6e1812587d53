# A camp that joined an open room missed every second message of a busy origin

**Found by** a model that tested the core independently on real processes.

**How it showed.** A camp with stripes joined an open room and wrote there. A slow camp joined while that join was still held, and showed only the messages of the first stripe, without a gap.

**Cause.** Only visible messages wait for the other stripes, so the joiner had passed the others ahead of the record. It fetches the history only of the origins that it knows at its join.

**Fix.** A subscriber that learns of another server's join examines again all that follows that record.

**Cost.** A request, if another stripe was ahead.

**Tests.** `joiner_of_open_room_fetches_text_that_it_passed_ahead_of_its_origins_join` in `directory/tests/invitations.rs`.
