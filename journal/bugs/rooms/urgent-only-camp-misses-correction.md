# A camp that followed only urgent messages for a while kept an uncorrected text

**Found by** a model that tested the core independently on real processes.

**How it showed.** A camp showed a normal text, switched to urgent messages and later back. A correction from that time never arrived, and the text looked current.

**Cause.** A correction has its target's priority, and a switch back fetches nothing.

**Fix.** The urgent alias of a room matches corrections too, at their own priority, so the text is also right while the camp follows only urgent messages. [The design](../../room-history.md) has the alternatives.

**Test.** `server_that_follows_only_urgent_messages_gets_corrections` in the simulator's `relations/history.rs`.
