# Filling a limited sync's gap omitted a late message

**Found by** a model that tested the client interfaces independently.

**How it showed.** matrix-js-sdk never got a cut-off camp's urgent message, even after paginating to the start.

**Cause.** A sync skips by arrival, but `prev_batch` paged in history order. The client stopped at the first known event.

**Fix.** `prev_batch` also has the start of the gap, and pages through the history of the gap first.

**Cost.** Such a message sorts where it arrived, as for a client that never paused.

**Tests.** `gap_of_a_limited_sync_has_a_late_message_before_any_known_event` in the daemon's `previewed_messages.rs`.
