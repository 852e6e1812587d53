# A camp with a new key never got the room key of a closed camp

**Found by** reading the code, after a model that tested recovery on real processes had once seen a re-keyed camp lack three private messages of a closed one.

**How it showed.** A camp drew a new room key, wrapped it for another camp's earlier key, wrote, and was closed. The other camp, which had lost that key, could not read those messages although a third member had the room key.

**Cause.** Only a message's origin was asked for its key.

**Fix.** Without an answer after 40 minutes, a server asks up to three other recipients of that message.

**Cost.** One more request, and up to three whole states, for each key that its origin does not supply.

**Tests.** `server_with_new_key_gets_a_closed_origins_room_key_from_another_member` in `directory/tests/recovery.rs`.
