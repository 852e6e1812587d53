# A camp that had once lost its disk read all of a later absence from a large room

**Found by** a model that retested rooms independently on real processes.

**How it showed.** A camp was removed from a private room of over 12 camps, and invited again. It showed every text of its absence, and not just the last 100.

**Cause.** After a disk loss a server fetches the room's skipped messages, and it never cleared that flag. Each later subscription fetched everything again, and an invitation grants the earlier keys.

**Fix.** An exit clears the flag, unless the server is refilling or knows of an own subscription that followed it.

**What remains.** A disk loss after the return has the same effect. Only a first invitation's frontier limits a refill. An absence would need a second frontier, that of the exit, and the server reports that only
if it has not lost a disk, and only under this release. Hiding messages by a wrong one would lose those of its first stay. No code was tried.

**Cost.** None.

**Tests.** `server_that_once_lost_its_disk_gets_only_the_latest_texts_of_a_later_absence` and `known_issue_server_that_has_returned_to_a_large_room_shows_its_whole_absence_after_a_disk_loss` in `directory/tests/invitations.rs`.
