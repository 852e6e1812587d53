# The fuzzer expected an acknowledgement in a destroyed room

**Found by** the room fuzzer (`--rooms --seed 269`).

**How it showed.** The origin of a message lacked its acknowledgement, after both camps of a new direct room had lost their disks within 100 s.

**Cause.** The check was wrong. The trace shows that only those two disks ever had the creator's record, which has the room's only key, and the acknowledged message. The first camp
had fetched neither again when the second lost its disk. The acknowledgement itself survived, but no server can decrypt it, knows its room or has its message. The check excused a destroyed key only if the
acknowledgement's own origin had lost it. Earlier builds passed the seed, presumably since their timing left a third copy.

**Fix.** The check also excuses an encrypted acknowledgement if its message is destroyed and no server has the room. The servers are unchanged.

**Test.** `seed_in_which_lost_disks_destroy_a_new_room_passes` in the simulator's `relations/history.rs`.
