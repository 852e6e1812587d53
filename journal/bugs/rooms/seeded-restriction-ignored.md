# `restricted = true` was ignored

**Found by** a model that tested rooms independently on real processes.

**How it showed.** Once an administrator had lifted a restriction of a seeded room, setting `restricted` in the federation file had no effect.

**Cause.** Any cancelled mark overrode every later seed.

**Fix.** The roster keeps the last version of the room that was not restricted. An override names that version, and has no effect on a later restriction.

**Cost.** If an update restricted a room and an administrator lifted that under the previous release, the room is restricted again until that is repeated.

**Tests.** `federation_file_restricts_room_whose_restriction_was_once_lifted` in the daemon's `room_accounts.rs`.
