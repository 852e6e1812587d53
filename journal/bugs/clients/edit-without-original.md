# A correction whose original was absent was invisible in Matrix

**Found by** a second model that tested the clients independently.

**How it showed.** An invitee with thread support never saw "The north bridge is mined".

**Cause.** It was always sent as an edit.

**Fix.** If the room lacks the original, it is a message marked `[Correction]`.

**Cost.** If the original arrives later, the text shows twice.

**Tests.** `correction_whose_original_has_expired_is_a_message_of_its_own` in the daemon's `matrix_sync.rs`.
