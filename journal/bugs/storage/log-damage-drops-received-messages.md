# A damaged write-ahead log dropped received messages without a gap

**Found by** a model that tested storage independently.

**How it showed.** Three orders never returned, although their origin was a neighbour, and the report said that every row was readable.

**Cause.** A checkpoint had copied pages up to the damage. The repair read the log's intact part over them, so the protocol's state was newer than the messages.

**Fix.** After any loss that cannot be listed, the protocol forgets its progress in every log and requests what it lacks. Messages that arrive behind shown ones are marked `recovered`.

**Cost.** Such a repair fetches all retained history again.

**Tests.** `every_pair_of_protocol_tables_is_repaired_without_losing_readable_facts` in the server's `tests/recovery/pages.rs` covers the refetch. The interrupted checkpoint itself was checked only on real processes.
