# A camp that was removed from a seeded room showed later messages

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** A camp was taken out of a room during a cut. When the cut ended, its users got messages that were written after
the removal, until the update arrived.

**Cause.** Only the receiver's roster decided, and the update is in another origin's log.

**Fix.** Before its first message under a version that has removed a server, an origin sends that server an urgent start record.
The server shows and previews none of that origin's later messages in the room until it has the version, or a record that adds it
again. Both need this release. The record is not ahead of an urgent message that is sent live while the record still waits in a
backlog, so such a message can be previewed for those seconds.

**Test.** `camp_that_learns_late_of_its_removal_shows_no_later_message_until_it_is_added_again`, and the fuzzer's roster changes.
