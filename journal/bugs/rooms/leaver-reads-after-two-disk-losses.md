# A user who had left reads a later text

**Found by** the fuzzer, on `--rooms` seed 400316452.

**How it showed.** A user left a private room. Another camp and then the user's own were wiped. The user's camp ended with that
user as a member, and showed a text whose origin knew of the leave.

**Cause.** Traced in the protocol log of 30e24087. The wiped camp's only neighbour was wiped too, so it declared gaps in its own log and opened its rooms. The room's creation then came back without the leave, and with it the key.
An origin repeats a known leave to that camp before its next text, for just this case. But it did so once, at that text's priority. The text was normal, so a later urgent one overtook the record, and its preview was readable.
None of the origin's records had been applied at that point.

**Fix.** The repeated leave is always urgent.

**What remains.** A catch-up that brings the urgent text before the urgent record would have the same effect until the record arrives. No seed has shown that.

**Test.** `urgent_text_does_not_overtake_the_leave_that_its_origin_knew_of`, and the seed.
