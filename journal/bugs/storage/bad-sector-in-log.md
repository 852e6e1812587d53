# A bad sector in the write-ahead log stopped the server

**Found by** the model that fixed the handling of read errors, from reading.

**How it showed.** Every start failed with an I/O error, although the database and the start of the log were readable.

**Cause.** Only the database file was searched for bad sectors, and a read error of the log was not counted as one.

**Fix.** The log's blocks are searched too. Once one has failed for 10 minutes, the repair reads a copy of the log up to that block, and
treats the rest as lost. The original stays in the `damaged-*` directory.

**Cost.** Every password is locked even if the bad sector was beyond the last commit, which nothing readable can show.

**Test.** `bad_sector_in_log_is_repaired_once_it_has_lasted` in the server's `tests/disk_faults`.
