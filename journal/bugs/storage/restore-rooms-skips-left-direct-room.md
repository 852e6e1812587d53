# `user restore-rooms` skipped a direct room that its user had left

**Found by** a model that tested the core independently on real processes.

**How it showed.** After a disk loss and the documented commands, the peer's next text was accepted and never shown. Later ones got 409.

**Cause.** Only present members were given to the new account. A text ends a leave of a direct room, but only for the account that had left.

**Fix.** The command also gives the account the direct rooms that its name has left. They stay left until somebody writes.

**Cost.** One short record for each such room.

**Test.** `account_that_reclaims_its_rooms_gets_a_text_in_a_direct_room_that_it_had_left` in `directory/tests/recovery.rs`.
