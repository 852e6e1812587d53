# An acknowledgement is missing after both camps of a room lost their disks

**Found by** the fuzzer, on `--rooms` seed 400305206.

**How it showed.** The only two camps were wiped 262 s apart. One of them ended without the room, and without an acknowledgement
of which the checker expected a copy.

**Cause.** The missing message is a chat message, and no acknowledgement. The two losses destroyed the room's creation, so neither camp has its description, and the creator's key had been replaced.
It asks for the room's keys, but a server that lacks the description does not answer. A scripted test of this sequence has the same result.

**Fix.** None was tried.

**Test.** `known_issue_creator_with_a_new_key_gets_no_room_key_if_disk_losses_destroy_the_creation`.
