# A full backup medium was reported as the database

**Found by** a model that tested the operator's commands.

**How it showed.** The error said that the server's database was full.

**Cause.** Every error of `VACUUM INTO` named its source.

**Fix.** Only a read error or damage names the source, and any other error names the copy's directory.

**Cost.** None.

**Tests.** `full_destination_is_named` in the server's `tests/disk_faults`.
