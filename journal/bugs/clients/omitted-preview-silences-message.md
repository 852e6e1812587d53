# An urgent message never notified a Matrix client that missed its preview

**Found by** a second model that tested the clients independently.

**How it showed.** A client that was offline during a catch-up, or whose timeline was limited, got only the message, marked as previewed and without a
mention.

**Cause.** Any preview before the sync token counted as received.

**Fix.** The token records the urgent previews that a sync passed without sending them. Only the others count as received.

**Cost.** One short query for each sync that advances.

**Tests.** `urgent_message_notifies_a_client_whose_sync_omitted_its_preview` in the daemon's `previewed_messages.rs`.
`urgent_message_notifies_a_client_that_was_offline_during_its_preview` in the daemon's `matrix_sync.rs`.
