# An urgent message notified twice after a later preview was omitted

**Found by** a model that retested the clients' fixes, by reading.

**How it showed.** A Matrix client had the preview of one order, and a limited sync skipped that of another. The first order then mentioned the room again.

**Cause.** The sync token had only the position of the last omitted preview, and every earlier one counted as omitted.

**Fix.** The token lists the omitted previews that are still held. Beyond 32, the oldest ones are summarized as before, which errs toward a second notification.

**Tests.** `previewed_message_does_not_notify_again_after_a_later_preview_was_omitted` in the daemon's `matrix_sync.rs`.
