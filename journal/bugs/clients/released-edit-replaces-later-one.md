# A Matrix client went back to an earlier correction

**Found by** a model that tested the clients independently.

**How it showed.** An order was corrected twice in one minute, behind a backlog. matrix-js-sdk showed the second text, and then the first from its release until that of the second.

**Cause.** Clients take the edit with the latest time. That came from the time of showing, so it rose when a correction replaced its preview.

**Fix.** The time of an urgent edit comes from its send minute and its sequence number alone. It lies in the following minute, so it is not below any time that a client has had for it.

**Cost.** Such an edit is dated up to 2 minutes late.

**Test.** `released_correction_is_older_than_a_later_one_that_was_bundled_while_held` in the daemon's `previewed_messages.rs`.
