# An urgent private message had no preview

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** Behind a backlog, an urgent message waited for the whole backlog if its key, its direct room or its author was new. In a signed room, a withdrawal waited in the same way for its administrator's appointment.

**Cause.** Records applied only in the order of their log, and grants and appointments had normal priority.

**Fix.** Urgent records apply while they are held, and held urgent messages are tried again when a room changes (`directory/held.rs`). Appointments are urgent. An urgent message names its author, and the first one under a key repeats that key's grant as urgent.

**Cost.** The author's name in each urgent private message, and once for each key and origin 16 bytes for each server that has not used the key.

**Tests.** `urgent_private_message_is_previewed_behind_a_backlog` and `withdrawal_does_not_wait_for_the_backlog_before_its_appointment` in the simulator's `relations/history.rs`.
