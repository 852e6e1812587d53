# Reading one message marked an unseen urgent one as read

**Found by** a model that tested the client interfaces independently.

**How it showed.** After a catch-up, marking one report as read set `unread_urgent_count` to 0.

**Cause.** Read ranges are merged where no unread row lies between them. A shown message's preview row is deleted, so a merged range covered its
position, and a covered preview position counted as having read the message.

**Fix.** A trigger copies the read state to the message's row when that replaces the preview, and nothing consults the preview's position afterwards.
A mark resolves its positions in the transaction that stores them. The upgrade copies the existing state once.

**Cost.** One range for each previewed message that a user has read, until the next mark merges it. A message that the bug had marked stays read.

**Tests.** `previewed_message_is_read_only_by_those_who_marked_it_or_its_preview` in the daemon's `previewed_messages.rs`.
