# A station with a small budget never got a message out

**Found by** a model that tested nets independently, on real processes.

**How it showed.** On an idle net, a station with 8,000 bytes a day spent it all on joining again, and none of its messages arrived in four hours.

**Cause.** It can pay for a frame every 20 minutes. Its parent took the timeouts from its own budget, and dropped it after 9, so each frame with data met an ended session.

**Fix.** A station that asks to join says how long its budget may keep it silent, and the parent lengthens its timeouts for that child.

**Cost.** Two bytes in such a request. The death of such a station is reported only after eight of its intervals, which is four hours for that budget. A parent of 3ade0ca ignores the field.

**Test.** `parent_without_budget_keeps_child_that_can_pay_for_three_frames_an_hour`.
