# A read error replaced an intact database

**Found by** a model that tested storage independently.

**How it showed.** Reads failed with `EIO` for two seconds, and the server replaced its database by a copy without messages. `restore` discarded unsent messages without being told to.

**Cause.** SQLite's default VFS turns `EIO` into `SQLITE_CORRUPT`, and its integrity check reports an unreadable page like a damaged one.

**Fix.** The VFS reports a read error as such, and counts it. A repair fails on any read error, except in pages that have failed for 10 minutes and are at most a quarter of the file.

**Failed attempts.** The first version could not repair a bad sector in the first page, because SQLite reads the header when it opens the file.

**Cost.** A bad sector is repaired 10 minutes later than before. A database with more bad sectors than that needs the operator.

**Tests.** `failing_disk_is_not_taken_for_damage` and `bad_sector_is_repaired_once_it_has_lasted` in the server's `tests/disk_faults`.
