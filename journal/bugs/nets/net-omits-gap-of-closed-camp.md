# A net never passed on the gap of an origin that was gone

**Found by** a model that tested the core independently, on real processes. 3ade0ca has it too.

**How it showed.** A camp was destroyed and retired, or was dead while its text expired. Camps on links showed a gap and the later messages. A station on a net held those messages
for good, stayed `catching_up`, and never learned of the rooms that the camp had created.

**Cause.** A station sent `Unavailable` only before an answer that skipped those numbers. Such an answer needs coverage, which only a living origin gives for lost or expired text.

**Fix.** `broadcast/outgoing/gaps.rs` reports the unavailable numbers that a stream's receivers wait for, in both directions, and answers a `Query` with them after 600 s, as a link does.
`Expired` has a form on nets. The report now leaves out the records that the sender still stores, which a receiver used to pass as gaps and then show late.

**Cost.** One item for each such log and each joining child. A parent of 3ade0ca still sends none.

**Test.** `nets/gaps.rs` of the simulator's tests.
