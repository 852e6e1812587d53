# A restore over an outdated page returned a private room to a user who had left

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** The disk lost the write of a leave. After a restore, the former member read the room while the camp was cut off.

**Cause.** The restore compared the accounts with their digests, but not the rooms.

**Fix.** If the rooms differ from their digest, the private ones are closed until the server has recovered its records.

**Tests.** `restore_over_an_outdated_page_of_the_rooms_closes_the_private_ones` in the server's `tests/recovery/restores.rs`.
