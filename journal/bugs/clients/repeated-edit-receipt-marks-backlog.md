# A receipt for a repeated edit marked later messages as read

**Found by** a model that tested the clients independently.

**How it showed.** A sync ended with an order and the edit for its held correction. A receipt for that edit, sent after the correction's release, cleared 26 unread messages.

**Cause.** The event was mapped to the correction's position, although it is sent with the original.

**Fix.** It marks what arrived up to the original, and the correction itself.

**Test.** `late_receipt_for_a_repeated_edit_does_not_mark_the_later_arrivals` in the daemon's `previewed_messages.rs`.
