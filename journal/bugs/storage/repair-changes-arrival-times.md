# A repair of the timeline changed the times of arrival

**Found by** a model that compared the manual with that of the release.

**How it showed.** After a damaged page of the timeline, its messages had `shown_at_ms` at the start of the minute in which they were sent, also in exports. The manual had promised that nothing is lost.

**Cause.** Only the timeline had that time.

**Fix.** `messages` keeps a second copy, as the difference from the minute of sending.

**Cost.** About 4 bytes a message, and the upgrade updates every shown message once.

**Test.** `timeline_keeps_its_gaps_notices_marks_and_ranks` in the store's `reconciliation.rs`.
