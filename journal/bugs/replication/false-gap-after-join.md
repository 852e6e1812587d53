# Joining an open room reported lost messages in other rooms

**Found by** a model that tested message history independently.

**How it showed.** In a federation older than its retention, a server joined an empty open room. All its rooms with that origin then listed 50 lost messages, which had expired in a room that it was never in.

**Cause.** The backfill asked for expired sequence numbers, the supplier answered with `Gap`, and `mark_unavailable` treated numbers that only the backfill needed like those that the timeline waits for.

**Fix.** Only the numbers from `shown_end` on become a gap in the timeline. The backfill passes the others silently, and still shows a copy that turns up. A gap that the origin has declared is shown as before.

**Failed attempt.** Doing so for every origin hid a destroyed message of a retired one, whose gaps nobody declares. Exempting retired origins brought the false gap back for them, as a model that retested
rooms showed. A `Gap` of a retired origin now follows an optional `Expired` record, which says which part has expired. A supplier of an earlier release sends none, and nets do not carry it.

**Cost.** None.

**Test.** `history_that_expired_before_join_is_no_gap` in `log/tests.rs`, and `expired_history_of_retired_origin_is_no_gap_after_join`.
