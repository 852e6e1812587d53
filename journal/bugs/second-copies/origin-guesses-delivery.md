# An origin made no new copy of a message that it took to be delivered

**Found by** the model that wrote the record of second copies, by reading it.

**How it showed.** The holder of a message's only second copy closed. The origin reported nothing unsent and was closed too, and a recipient never got the message. That happened in three cases:

1. The recipient had been reachable for one to two days, with a backlog all that time.
2. Three other camps of the room were reachable, and their operators had switched to its urgent messages.
3. The message was sent before the upgrade from 3ade0ca.

**Cause.** In each case the origin assumed a delivery for which it had no evidence.

**Fix.** The only assumption left is that a reachable server which follows a room has its messages, or requests them.

1. An entry stays until its messages expire. The day now only decides whether a new copy may take more than 40% of an allowance.
2. A server announces its switch in a record of the federation room (message kind 140), and no longer counts as a reachable recipient of that room.
3. The first start reads the forwarded messages, 4,096 in 10 s, and records them with an unknown holder. They are offered to a neighbour when their recipients are unreachable.

**Options that were rejected without code.** Renewing whenever any recipient is unreachable needs no announcement, but some camp of a large room always is, so each dead gateway
would make its net carry all retained history again. Asking for receipts floods the room for each origin and room after a relay's death, and uses up the users' quota of such queries.

**Limits.** This fix left out [later members](later-members-end-renewal.md), [many starts](many-starts-end-renewal.md), [records from before the upgrade](upgrade-ignores-urgent-only-records.md)
and [members that run 3ade0ca](unannounced-urgent-only-members.md).

**Cost.** After an hour without its holder, the whole retained history of each room with unreachable recipients counts as unsent and crosses one more link, where it was two days' at most. That happens once for each
neighbour. On a link the neighbour fetches only what it lacks; a net carries all of it. Rooms that only this server has are offered once after the upgrade. Two new state keys.

**Test.** `copy_is_renewed_for_recipient_that_was_behind_for_days`, `members_that_switched_to_urgent_messages_do_not_end_renewal` and `copy_from_before_upgrade_is_renewed`.
