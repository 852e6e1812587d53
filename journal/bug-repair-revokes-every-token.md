# A repair of the messages and their index revokes every token

**Status.** Open, and not attempted.

**Found by** a model that retested the repair on real processes.

**How it shows.** The damage takes a lineage record of the server itself. Once that has returned, every token gets 401. Passwords still work.

**Cause.** Nothing names the lost record, so it is in no gap, and its return looks like that of a record from a lost future.

**Test.** `known_issue_repair_of_messages_and_their_index_revokes_every_token` in the server's `tests/recovery/pages.rs`.
