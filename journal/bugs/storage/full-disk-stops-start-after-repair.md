# After a restore or a repair, a server did not start on a full disk

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** With under 40 KiB free, `thicket serve` exited with "disk I/O error", although its reserve of 512 KiB was unused. A repair's own copy can fill the disk that far.

**Cause.** The new database has no compact log yet. The conversion opened it before the reserve was released.

**Fix.** The conversion uses the reserve too.

**Test.** `server_starts_on_a_full_disk_after_a_repair` in the server's `tests/disk_faults/main.rs`.
