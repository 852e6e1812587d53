# A camp that was added to an older federation reported lost messages

**Found by** a model that tested the protocol's core independently.

**How it showed.** A new camp listed ten lost messages that had expired before it existed, in a room that lacked none.

**Cause.** A new server requests each log from its start, and showed every `Gap` that met its needs.

**Fix.** During its first catch-up, a server that is no founder and has not learned of a lost disk treats expired text as history from before its join. A
restart during that catch-up ends this, so the rest can still show as gaps.

**Cost.** None.

**Test.** `text_that_expired_before_server_was_added_is_no_gap` in `log/tests.rs`.
