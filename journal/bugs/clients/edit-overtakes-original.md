# matrix-js-sdk showed the first text of an order whose last correction had overtaken it

**Found by** a third model that tested the clients independently.

**How it showed.** An invitee saw "Convoy leaves at 06:00" as unedited. "Convoy is cancelled" was a message of its own, 26 rows above.

**Cause.** A correction without its original is sent as a message, and a held one as a preview. The original then had it only bundled. On the next older edit, the client
recomputes the text from the edit events that are no older than the bundled one, and finds none.

**Fix.** The original is followed by an edit event for each such correction. A withdrawal redacts those too.

**Tests.** `original_that_follows_its_correction_comes_with_an_edit_that_a_withdrawal_redacts` in the daemon's `matrix_sync.rs`.
