# A client without an account could take connections and memory without limit

**Found by** a model that stress-tested the server independently.

**How it showed.** 4,000 unfinished logins took 565 MB. Connections that never read were never closed, and used up the file descriptors.

**Cause.** Neither listener limited its connections or had a write timeout, and a body had a timeout only for each part.

**Fix.** Both listeners limit connections in total, for each user, and for those without a token. Beyond a limit the oldest connection of whoever has
the most is closed, so staff behind one proxy are never locked out. Writes and whole bodies time out. A header has at most 32 KiB, and a login's body
8 KiB.

**Rejected.** The limit of 1,024 connections alone. With the earlier sizes they still took 255 MB.

**Cost.** None for ordinary clients.

**Tests.** The unit tests of `http/connections.rs`, and `login_may_have_the_longest_password_and_not_much_more` in the daemon's `client_limits.rs`.
