# An invitee shows a text without its correction

**Found by** the fuzzer, on `--rooms` seed 400302079.

**How it showed.** The author of a text and its correction invited another camp, and lost its disk 17 s later. The invitee showed
the text and never the correction.

**Cause.** Not traced. The history went in two enclosures, and probably only the first had left the inviter.

**Fix.** An invitee [queries the room](../../room-history.md) for the revisions of its window, so another member supplies them.

**Test.** `invitee_gets_a_correction_from_another_member_if_its_inviter_is_destroyed_during_the_window`, and the seed.
