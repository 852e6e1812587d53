# A retirement that a restore or a repair had lost was never sent

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** A cut-off camp applied the retirement of a stolen server and was then restored. Its `roster show` said "retired", and every other camp kept its links to that server.

**Cause.** The restore kept the update for this server, and nothing published it if its message did not return.

**Fix.** Once a server has its own messages, it publishes each kept update that no stored message carries.

**Cost.** Another camp's update that has not returned by then crosses the links once more.

**Tests.** `retirement_that_a_restore_discards_is_sent_again` in the daemon's `roster_changes.rs`.
