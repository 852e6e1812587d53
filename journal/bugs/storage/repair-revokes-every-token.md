# A repair of the messages and their index revoked every token

**Found by** a model that retested the repair on real processes.

**How it showed.** The damage took a lineage record of the server itself. Once that had returned, every token got 401. Passwords still worked.

**Cause.** Nothing named the lost record, so it was in no gap, and its return looked like that of a record from a lost future.

**Fix.** A returning record reveals lost commits only after a log that the state of its own log does not list as a predecessor yet. That list outlasts the
record. A record of a lost future is still noticed, since it lengthens a log.

**Failed attempts.** That alone missed a repair that also loses the state, while the index still names the lost messages. A model that retested it saw every password locked as well. Such a repair now expects the
own logs that have lost messages, as a restore does. A message beyond the length that this database wrote still proves a rollback.

**Rejected.** Listing every own log as expected without its length, which would also hide the later messages of an old image's last log.

**Tests.** `repair_of_messages_and_their_index_revokes_no_token` and `repair_of_messages_and_the_protocol_state_revokes_no_token` in the server's `tests/recovery/pages.rs`.
