# `--until 20270110` omitted that day

**Found by** a model that tested the clients independently.

**How it showed.** `thicket export` and `thicket search` succeeded without that day's messages.

**Cause.** Only a date with hyphens was extended to the end of its day. The other form was parsed as midnight.

**Fix.** Both forms are dates.

**Test.** `user_sends_and_tails_over_tls_until_the_token_is_revoked` in `chat_commands.rs`.
