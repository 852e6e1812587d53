# After two withdrawals of one correction, a Matrix client kept an outdated text

**Found by** a model that tested the clients independently.

**How it showed.** An administrator and the author both withdrew a correction, and the author's withdrawal was held. The client never showed the next correction.

**Cause.** A held withdrawal restores the earlier text with an edit that is dated ahead, and redacted at its release. Only the edits of a correction's first withdrawal were redacted.

**Fix.** Those of all its withdrawals are.

**Test.** `edit_of_a_held_second_withdrawal_is_redacted_at_its_release` in the daemon's `previewed_messages.rs`.
