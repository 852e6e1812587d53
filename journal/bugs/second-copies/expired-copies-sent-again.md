# A neighbour with a shorter retention fetched its expired copies after each reconnection

**Found by** a model that retested the renewal of second copies on real processes.

**How it showed.** Each new session sent 22.6 kB of old messages to a neighbour that had deleted them, and deleted them again.

**Cause.** The session's first `Offer` checks that the holder still has its copies. The origin took the `Fetch` of an expired one for a disk loss.

**Fix.** The holder sends an `Expired` record before that `Fetch`. The origin forgets those copies, and declines the request.

**Cost.** A holder of an earlier release sends no such record, and gets the copies again until it is upgraded. A copy that has expired at its holder is not replaced.

**Test.** `copy_that_expired_at_its_holder_is_not_sent_again`.
