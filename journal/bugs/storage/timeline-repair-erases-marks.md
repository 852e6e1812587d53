# A repair of the timeline erased gaps, notices and marks

**Found by** a model that tested storage independently.

**How it showed.** A room with two gaps, a notice and a `history` mark looked complete after one flipped bit.

**Cause.** The timeline was rebuilt from the messages alone.

**Fix.** Triggers keep a second copy of each row that cannot be derived, and ranks are read from their index.

**Cost.** One more row for each gap, and each message that is marked or had a preview.

**Tests.** `timeline_keeps_its_gaps_notices_marks_and_ranks` in the store's `reconciliation.rs`.
