# One user's long texts delayed urgent events at another camp

**Found by** a model that stress-tested the server independently.

**How it showed.** After 120 direct messages of 8,192 hyphens, an urgent message in another room reached the streams 100 s after it was stored.

**Cause.** The feed decoded all rooms in order on one thread, and previews waited in the same loop. Admission prices bytes, which say little about
decoding time.

**Fix.** The feed waits 250 ms for a batch's texts and then passes the rows without them. Only clients of that room wait for the rest, and the indexer
stores it. A decoding starts with a limit of 512 tokens, and moves to the threads for long texts beyond that. The urgent message now takes 1.3 s.

**Cost.** A client of the same room still gets its events in order, so it waits for the long texts before an urgent one.

**Tests.** `stream_does_not_wait_for_the_long_texts_of_another_room` in the daemon's `client_limits.rs`.
