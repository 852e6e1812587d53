# A receipt for a preview marked the later backlog as read

**Found by** a model that tested the client interfaces independently.

**How it showed.** A Matrix receipt that was sent after the message had been shown cleared 30 unread messages.

**Cause.** The preview's event was mapped to the message's later position.

**Fix.** It marks what arrived before the preview, and the message itself.

**Cost.** None.

**Tests.** `late_receipt_for_a_preview_marks_its_message_but_not_the_later_arrivals` in the daemon's `previewed_messages.rs`.
