# A camp that learned late of a room skipped messages that were sent to it as a member

**Found by** a model that tested the operator's procedures independently.

**How it showed.** After a room of 200 camps was added, a camp showed 9 of an origin's first 30 messages, with no gap. A cut, a
late `roster trust`, or posting at once was enough.

**Cause.** The camp passed those numbers before it subscribed. Its fetch of history then covered 2,000 numbers divided among the
room's servers, and nothing told it where its membership began in each log.

**Fix.** Before its first message under a room's new version, an origin sends the added servers a start record. A server that is
behind that version stores the record's position, and backfills from there once the update arrives. An unlimited backfill was
rejected, because a request lists every held message and so takes hours on a thin link with months of history. Comparing the times
of the update and of the messages would depend on clocks. The record costs about 120 bits and 1 to 7 for each recipient, once for
each posting origin, room and update. The previous release ignores it and sends none.

**Test.** `camp_that_learns_late_of_a_large_room_gets_all_of_its_messages` in `thicket-server/tests/daemon/roster_changes.rs`.
