# A camp that was added to an older federation reported lost messages

**Found by** a model that tested the protocol's core independently.

**How it showed.** A new camp listed ten lost messages that had expired before it existed, in a room that lacked none.

**Cause.** A new server requests each log from its start, and showed every `Gap` that met its needs.

**Fix.** During its first catch-up, a server that is no founder and has not learned of a lost disk treats expired text as history from before its join. That state was
first kept in memory, so a restart during the catch-up brought the false gaps back. It is now stored, with the time of the first start.

**Cost.** A restart more than a day after that time still ends it, because text that was due at the server may have expired by then, and a false gap is better than a hidden one.

**Test.** `text_that_expired_before_server_was_added_is_no_gap` and `first_catch_up_of_added_server_continues_after_restart_within_a_day` in `log/tests.rs`.
