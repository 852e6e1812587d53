# A list of users that a cut had delayed counted as current

**Found by** a model that tested the clients independently.

**How it showed.** An answer arrived after a cut of 20 minutes. It was `complete` for 15 more, without an account that had been added meanwhile, and no new request was sent.

**Cause.** Its lifetime started at its arrival.

**Fix.** It starts at the first request since the previous answer, which no answer can be older than.

**Cost.** After a request that was delayed or never answered, a fresh answer counts as outdated too, and needs one more request.

**Test.** `list_that_a_cut_has_delayed_is_not_complete` in the daemon's `user_lists.rs`.
