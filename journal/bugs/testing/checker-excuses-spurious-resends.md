# The checker excused spurious resends on slow links

**Found by** a model that tested overload and the checker independently.

**How it showed.** A frame that took 10.3 s of a nominal 12.6 s was declared lost and resent, and `scenario check` passed.

**Cause.** The nominal delay used the airtime of an empty frame. Any earlier fault of the link or its ends also excused every late
frame for the rest of the run.

**Fix.** The delay includes the frame's own airtime and its wait behind earlier frames. A fault excuses late frames for 10
minutes.

**Test.** `late_frame_excuses_a_resend_only_beyond_its_own_airtime_or_near_a_fault` in `thicket-sim/tests/checker/promises.rs`.
