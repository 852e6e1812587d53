# A repeated redaction made matrix-js-sdk discard a backlog

**Found by** a model that tested the client interfaces independently.

**How it showed.** A suspended client lacked all 40 reports after a catch-up with a withdrawal.

**Cause.** A held withdrawal had two entries with one event ID. In a limited timeline the library takes a known ID as proof that there is no gap.

**Fix.** The held one has the IDs of a preview.

**Cost.** None.

**Tests.** `held_withdrawal_erases_a_preview_at_once` in the daemon's `relations.rs`.
