# Matrix restrictions got 200 and did nothing

**Found by** a second model that tested the clients independently.

**How it showed.** A muted user could post, and so could a poster below a raised level. A room that was created with `history_visibility: joined`
showed its history to later invitees.

**Cause.** Only users whose own level changed were examined, and `initial_state` only for encryption.

**Fix.** A poster below the level of messages loses the role. What a room cannot have gets 403.

**Cost.** A client that asks for a restricted history by default has to be set to shared history.

**Tests.** Both tests of the daemon's `matrix_state.rs`.
