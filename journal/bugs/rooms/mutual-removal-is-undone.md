# An administrator who was removed during a cut removed the remover, and stayed

**Found by** a model that reviewed the fix of [the removed administrator's changes](authority-of-former-administrator.md).

**How it showed.** Two administrators removed each other during a cut. The one of the creator's camp, or else of the camp that is earlier in the roster, stayed and read on, even if the other removal came first.
A removal is promised to end only with a new invitation, and did so in 3ade0ca.

**Cause.** That fix let the senior camp cancel its own user's removal, so that a creator kept the room.

**Fix.** Both removals stand, and each side's server goes on undoing the other's other changes. Seniority is gone.

A server whose user has been removed is no recipient of what the other side does next, so it could not undo that. Each removal of an administrator, and each undone invitation or appointment, is therefore followed by a *notice*
to that user's server, with fingerprints of the user's changes that the remover has. That server answers with the entries of the others. This also serves a remover that has left a large room, and a room without a named administrator.

**Why the remover cannot keep the room.** Take two histories of one cut: in the first the creator's removal is the earlier one, and in the second the later one. All requests and records are the same, and only the clocks differ,
which are promised to affect nothing but displayed times. Keeping the creator in the first history thus keeps a removed creator in the second. Only "both are out" ends no removal in either.
The script that first showed the takeover expected the creator to stay. Its replacement expects that neither administrator and no outsider has the room.

**Cost.** A removed administrator who is cut off can remove the remover, as in 3ade0ca. If no other administrator is left, every member is one, and can invite the remover again. A room of just those two is lost to both.
A notice has about 60 bytes and 4 for each known change; in an open room it goes to every server. An answer tells a server that has left the room what has become of the users whom it lists.

**Tests.** `mutual_removals_both_stand_and_undo_the_other_changes_of_both_sides` and `removed_administrators_changes_are_undone_after_the_remover_has_left_a_large_room` in `directory/tests/revocations.rs`.
Both fuzzers no longer excuse the end of any removal without an invitation.
