# A seeded room's restriction took effect later than the rest of its update

**Found by** a rerun of the script that first showed [the ignored restriction](../rooms/seeded-restriction-ignored.md), which failed in two runs of three.

**How it showed.** A camp listed the room's new version, and still accepted a post from a user without a role.

**Cause.** The version that ends an administrator's earlier override is in a separate signed update, which the previous release ignores. The update file had it after the room's own, and a server applies each on arrival.

**Fix.** The file has those updates first. Alone, they do not change an unrestricted room.

**What remains.** If a link loses just the first update's frame, the restriction starts once that frame has been sent again. The room is listed as unrestricted until then.

**Cost.** None.

**Test.** `no_prefix_of_an_update_file_restricts_a_room_without_its_unrestricted_version` in the server's `roster/update.rs`.
