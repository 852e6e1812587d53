# Typed tables were accepted with an unintended meaning

**How it showed.** `administrators = ["lena@harbour, omar@ridge"]` made neither an administrator. In a table of camps, a row `#old`, or a second
row that differed from a camp in case, in the coding of an accent or by a direction mark, founded a camp. A roster entry can only be retired.

**Cause.** Camps' names were compared byte by byte, unlike those of rooms and users. An address was split at its last `@`, and a user's name may have spaces.

**Fix.** Each camp has one spelling. Marks are removed and accents composed, references are matched without case, and a new name must not share a
skeleton with another camp's. Names that a roster already has stay as they are, so that an earlier mistake can be retired. An administrator's name must be
one that an account can have. A row that starts like a comment is refused in every table.

**What was rejected.** Skipping such a row: `#5` can be a camp and `#N/A` a failed lookup, and a skipped row of staff would go unnoticed.
Refusing two camps with one `address`: terminals on separate private networks have the same one.

**Also tried, and already refused.** A link that is listed in both directions, a link from a camp to itself, a station that is listed twice, two
camps in one string of `camps`, and port 0.

**Tests.** The last five of the daemon's `provisioning.rs`, and `refuses_rows_that_would_be_joined_or_invented`.
