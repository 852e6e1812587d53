# An acknowledgement is missing after both camps of a room lost their disks

**Found by** the fuzzer, on `--rooms` seed 400305206.

**How it showed.** The only two camps were wiped 262 s apart. One of them ended without the room, and without an acknowledgement
of which the checker expected a copy.

**Cause.** Not traced. The check may be wrong here, as it was in [a similar
case](../testing/fuzzer-expects-acknowledgement-of-destroyed-room.md).

**Fix.** None was tried.

**Test.** `known_issue_acknowledgement_is_missing_after_both_servers_of_a_room_lost_their_disks`.
