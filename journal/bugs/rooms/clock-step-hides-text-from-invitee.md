# A large room's invitee missed a text whose origin's clock had stepped back

**Found by** a review of the clocks that rooms still used.

**How it showed.** A camp started from an old disk image with a clock that was behind, and wrote in a private room of over 12 camps. A camp that had been invited meanwhile never showed that text.

**Cause.** The text ranked below the invitation's frontier, and its minute was not later either, so the invitee took it for history. The origin did not enclose it, since the invitee had subscribed.

**Fix.** The origin encloses each such text whose log follows that of the frontier's message, by their lineage records. The inviter encloses each text from below its frontier that it shows after the invitation,
since the origin may never hear of that.

**What remains.** The minute still decides if both fail: the inviter is gone or recovers a disk too, and the origin never hears of the invitation or has restarted before it noticed the rollback.

**Cost.** With a right clock, such a text crosses the links of that inviter's invitees up to three times.

**Tests.** `invitee_of_large_room_gets_text_of_a_rolled_back_origin_whose_clock_has_stepped_back` and `inviter_of_large_room_forwards_text_of_a_rolled_back_origin_whose_clock_has_stepped_back` in `directory/tests/invitations.rs`.
