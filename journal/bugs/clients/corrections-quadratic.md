# Reading many corrections took quadratic time

**Found by** a model that stress-tested the server independently.

**How it showed.** An export of one message with 1,000 corrections took 20 s, and blocked sends. After its withdrawal, a page had 28 MB.

**Cause.** The view of each correction read all others, and the IDs in a withdrawal did not count toward a page's size.

**Fix.** A request reads a message's corrections once, and the IDs count. That export now takes 0.1 s.

**Cost.** None.

**Tests.** `page_of_many_withdrawn_corrections_stays_within_its_size` in the daemon's `corrections.rs`. No test asserts the time.
