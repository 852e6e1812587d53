# A used key confirmed a send to an unknown room

**Found by** a second model that tested the clients independently.

**How it showed.** One key and text, sent to a room and then to a misspelt one, got 201 twice.

**Cause.** Any room that failed to resolve was replaced by that of the key's message, for the sake of retries after leaving a private room.

**Fix.** It is replaced only if the request identifies or names that room.

**Cost.** None.

**Tests.** `used_key_does_not_confirm_a_send_to_an_unknown_room` in the daemon's `idempotency_keys.rs`.
