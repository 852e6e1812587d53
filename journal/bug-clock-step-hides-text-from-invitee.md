# A large room's invitee missed a text whose origin's clock had stepped back

**Found by** a review of the clocks that rooms still used.

**How it showed.** A camp started from an old disk image with a clock that was behind, and wrote in a private room of over 12 camps. A camp that had been invited meanwhile never showed that text.

**Cause.** The text ranked below the invitation's frontier, and its minute was not later either, so the invitee took it for history. The origin did not enclose it, since the invitee had subscribed.

**Fix.** The origin encloses each such text whose log follows that of the frontier's message, by their lineage records.

**What remains.** The minute still decides if the origin never hears of the invitation, or if no lineage record orders the two logs, as after a further restart before the rollback is noticed.

**Cost.** With a right clock, such a text crosses the invitee's link twice.

**Test.** `invitee_of_large_room_gets_text_of_a_rolled_back_origin_whose_clock_has_stepped_back` in `directory/tests/invitations.rs`.
