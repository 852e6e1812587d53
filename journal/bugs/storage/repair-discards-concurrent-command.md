# A repair discarded the changes of a running command

**Found by** a model that tested storage independently.

**How it showed.** `user reset-all` printed passwords and exited with 0, and the old ones still worked.

**Cause.** The command wrote to the file that the repair had moved away.

**Fix.** A command holds a shared lock for its connection's life, and a repair or restore takes it exclusively.

**Cost.** A repair waits for running commands, while the server goes on serving.

**Tests.** `repair_waits_for_command_that_has_database_open` in the store's `reconciliation.rs`.
