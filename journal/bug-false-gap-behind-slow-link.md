# An origin declared a message lost that a reachable server held

**Found by** a model that reproduced the known bugs on real processes.

**How it showed.** After a disk loss, the only copy was behind a spent allowance. The origin declared a gap after 5 minutes, and showed the message later, out
of order.

**Cause.** The `Query` and its `Have` were paced as upkeep, at one frame in several minutes.

**Fix.** Below 83% of a budget, the records of a search for certain messages are not paced. Above it, and behind a link that loses most frames, the gap is still
declared (`known_issue_gap_is_declared_for_message_behind_lossy_link`).

**Failed attempt.** A node whose `Query` waited on a slow link reported the messages as `Located`, for up to an hour. That passed the case, and was removed
because it broke the promise of a gap within 5 connected minutes. Waiting also for a neighbour that is heard but unreachable did not help on a link with 85%
loss: nothing crossed it within the hour.

**Cost.** Searches can spend a budget up to 83% sooner.

**Test.** `origin_waits_for_holder_behind_paced_link`.
