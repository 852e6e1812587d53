# An origin declared a message lost that a reachable server held

**Found by** a model that reproduced the known bugs on real processes.

**How it showed.** After a disk loss, the only copy was behind a spent allowance. The origin declared a gap after 5 minutes, and showed the message later, out
of order.

**Cause.** The `Query` and its `Have` were paced as upkeep, at one frame in several minutes.

**Fix.** Below 83% of a budget, the records of a search for certain messages are not paced. Above it they may take 1% more in each window, up to the 90% at which all frames stop. Beyond that, and behind a link that loses most frames, the gap is still
declared (`known_issue_gap_is_declared_for_message_behind_lossy_link`).

**Failed attempt.** A node whose `Query` waited on a slow link reported the messages as `Located`, for up to an hour. That passed the case, and was removed
because it broke the promise of a gap within 5 connected minutes. Waiting also for a neighbour that is heard but unreachable did not help on a link with 85%
loss: nothing crossed it within the hour.

**Why the rest cannot be fixed.** Take two histories in which the lossy or spent link delivers no query and its answer within 5 minutes, as happens at any rate of loss, and always once the budget permits no frame.
In one the server beyond it has the message, and in the other no server has. The origin and all servers on its side see the same frames in both. The second needs a gap at 5 minutes, which is promised, and the first needs none.
Repeating the query more often would only change how often that happens. The message is shown when it arrives, marked `recovered`.

**Cost.** Searches can spend a budget up to 83% sooner, and 1% of the reserve for urgent messages.

**Test.** `origin_waits_for_holder_behind_paced_link` and `origin_waits_for_holder_whose_allowance_stops_urgent_messages`.
