# The benchmark of a large store failed its last check

**Found by** the model that tried to repeat its measurements.

**How it showed.** "a timeline does not end at position 18000". It ended at 18058, and had only the expected messages.

**Cause.** The benchmark took timeline positions for a count of messages. A preview takes a position too, and a server previews its own messages while it waits for its neighbour after a start.
The first preview also ended the benchmark's wait for that neighbour. The server was right.

**Fix.** It waits for the first and the last message by their IDs, and counts the timeline's rows from the first one on.

**Test.** `cargo bench --bench large_store` itself.
