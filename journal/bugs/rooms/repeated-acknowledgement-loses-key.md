# A repeated acknowledgement lost its key

**Found by** a model that checked a record of clients under load.

**How it showed.** A retry of the second acknowledgement got 403 after the user had left the room.

**Cause.** The second request returns the first message, and a message had one key.

**Fix.** Further keys go into `repeated_keys`.

**Cost.** One row for each.

**Tests.** `each_key_of_a_repeated_acknowledgement_is_kept` in the daemon's `idempotency_keys.rs`.
