# An origin declared a message lost that a reachable server held

**Found by** a model that reproduced the known bugs on real processes.

**How it showed.** After a disk loss, the only copy was behind a spent allowance. The origin declared a gap after 5 minutes, and showed the message later, out
of order.

**Cause.** Only the origin's own links stopped its timeout. A `Query` that waited on a link further away counted as an answer of no.

**Fix.** A node whose `Query` has waited for 60 s on a link that is slow but alive reports the messages as `Located`, for up to an hour.

**Failed attempt.** Waiting also for a neighbour that is heard but unreachable did not help on a link with 85% loss: nothing crossed it within the hour. That
server is unreachable by every other measure, so the promise of a gap after 5 minutes applies, and the attempt was removed.

**Cost.** The origin's later messages are held for that long, with previews of the urgent ones. The gap still comes after the hour.

**Test.** `origin_waits_for_holder_behind_paced_link`.
