# A station never got a long message on a lossy net with a small budget

**Found by** the fuzzer, on `--nets` seeds 500112 and 500163 with each net's budget set to 5% of its rate.

**How it showed.** A station with 10% or 30% loss joined its parent again and again, and a long message never arrived.

**Cause.** A station counts as gone after 3.5 heartbeats, but a parent saves a small budget for up to 2.5 heartbeats before each
frame. So one or two lost frames ended the session, and the message, which needed 80 frames, started again.

**Fix.** A station with a budget keeps its own parent for the time that eight whole frames take. The timeouts that follow from the
cycle still apply, and so does the change to a new coordinator. Such a station can take that much longer to replace a dead parent.

**Still open** for a child without a budget, which does not know its parent's (`known_issue_child_without_budget_leaves_parent_with_small_one_after_few_lost_frames`). It fails to get a long
message for as long as it keeps losing two frames in a row.

**Failed attempt.** Such a child took the time from the length of the burst, which includes the coordinator's wait for its budget. The test still failed, because a station without a budget becomes the
coordinator itself. The parent would have to announce its interval, as a joining child does. That was not tried.

**Capacity.** Of 300 seeds with such budgets, 500316 still shows nothing new for two days, and then delivers everything within a week. Its parent has 5 bps, 7 children and frames of 64 bytes, in which the header,
the relayed plan and the replies leave about 0.5 bps for data.

**Test.** `child_keeps_its_session_if_it_loses_three_frames_of_parent_that_saves_minutes_for_each`.
