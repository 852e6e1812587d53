# A server whose log was deleted did not start

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** After a kill and `rm thicket.db-log`, every command failed with "unable to open database file".

**Cause.** The directory `thicket.db-wal`, which keeps other SQLite programs out, stayed. The existing test had copied only files.

**Fix.** Opening removes that directory if the log is absent, and the change count then shows whether commits were lost. A backup reports the missing log as damage.

**Tests.** `deleted_log_is_repaired_although_its_guard_directory_stays` in the store's `lost_files.rs`.
