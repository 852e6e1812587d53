# An urgent text overtook the removal of one of many administrators

**Found by** a model that tested the core independently on real processes.

**How it showed.** In a signed open room with 12 administrators, one was removed, and an urgent text followed. The removed user's event stream had its preview.

**Cause.** An administrator's exit travels with the remaining administrators. With them the record exceeded a frame, and the shorter text passed it. No key protects an open room.

**Fix.** The removal has one remaining administrator, which keeps the room from passing to everybody. The others follow in a second record, as the certificates already did.

**Cost.** One more record. A text can still overtake a removal whose frame is lost, or that exceeds a very small frame.

**Test.** `removal_from_open_room_is_as_short_with_many_administrators_as_with_one` in `directory/tests/revocations.rs`.
