# One oversized room record blocked a camp for good

**Found by** a model that tested limits independently on real processes.

**How it showed.** After 1,700 restrictions of a room and an invitation, or 2,300 changes of one role and a removal, no later message of that camp reached the others, in any room and also after restarts.

**Cause.** A state was split only between members. The marks of the room, or of one member, could exceed the payload limit. The origin stored that record, and every receiver rejected it.

**Fix.** `directory/splitting.rs` splits between marks: administrators first, then exits, then the rest. The parts of a grant have a key of their own, and the room's keys come with the last. Debug builds assert the size of every message that the directory appends. At its first start, an upgraded server empties each oversized record of its own and sends the state again.

**Cost.** One more wrapped key for each recipient of a split grant.

**Tests.** `state_with_thousands_of_marks_reaches_an_invitee`, `key_of_a_split_grant_arrives_after_every_exit` and `oversized_record_of_an_earlier_release_is_emptied_and_sent_in_parts` in `directory/tests/grants.rs`.
