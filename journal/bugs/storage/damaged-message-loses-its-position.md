# A message lost its position if its index entry was damaged too

**Found by** a model that compared the manual with the promises.

**How it showed.** After damage to a page of `messages` and one of `messages_by_log`, the room had no gap for the lost messages. They returned at its end, marked
`recovered`, and every cursor was invalidated.

**Cause.** A timeline row named its message only by row ID, so the table and its index had the only two copies of the message's ID.

**Fix.** The timeline row has the ID too. A repair makes the row a gap, and the message returns to it.

**Failed attempts.** In the first version, a returning urgent message was held and got a second preview, which never closed. A model that retested it found that. A message that has a position now gets no preview.

**Rejected.** Reading the ID from the row's rank, which has the origin and the sequence number but not the log, and which a late message can raise.

**Cost.** About 11 bytes for each shown message, and the upgrade updates every timeline row. Relayed messages have no timeline row, so the server still fetches all
retained history and announces a disk loss.

**Limit.** If the message's row and its timeline row are both destroyed, no record of its position is left. It then returns as [before](repair-shows-messages-twice.md).

**Tests.** `messages_return_to_their_positions_although_their_index_is_lost` in the server's `tests/recovery/pages.rs`, and `message_that_returns_to_its_position_gets_no_preview` in the store's `reconciliation.rs`.
