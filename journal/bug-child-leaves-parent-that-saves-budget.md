# A station never got a long message on a lossy net with a small budget

**Found by** the fuzzer, on `--nets` seeds 500112 and 500163 with each net's budget set to 5% of its rate.

**How it showed.** A station with 10% or 30% loss joined its parent again and again, and a long message never arrived.

**Cause.** A station counts as gone after 3.5 heartbeats, but a parent saves a small budget for up to 2.5 heartbeats before each
frame. So one or two lost frames ended the session, and the message, which needed 80 frames, started again.

**Fix.** A station with a budget keeps its own parent for the time that eight whole frames take. The timeouts that follow from the
cycle still apply, and so does the change to a new coordinator. Such a station can take that much longer to replace a dead parent.
One without a budget cannot know that of its parent, and is unchanged.

**Test.** `child_keeps_its_session_if_it_loses_three_frames_of_parent_that_saves_minutes_for_each`.
