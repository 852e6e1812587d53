# A station skipped expired messages without a gap

**Found by** a model that tested the core on real processes.

**How it showed.** Two stations returned after the retention period. The one that also had a dead link showed the next order, and no gap for the three before it.

**Cause.** It only listened for two minutes, and ignored the report of the lost messages. The parent wrote that report once in a stream.

**Fix.** Each subscription makes the parent repeat those reports.

**Cost.** One item for each log with lost messages.

**Tests.** `station_that_only_listens_at_first_shows_gap_of_expired_messages` in `nets/replication.rs`.
