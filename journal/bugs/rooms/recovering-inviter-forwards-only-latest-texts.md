# An inviter that was recovering its disk forwarded only the latest texts of a cut

**Found by** the room fuzzer, with its history limit of 3 (`--rooms --seed 300010342`).

**How it showed.** A camp wrote in a private room during a cut, while another camp invited a user and then lost its disk. The invitee never got one of those texts.

**Cause.** An inviter forwards nothing while its room is closed. Afterwards it forwarded only what was among the room's last 100 messages, since it did not know which of its invitations'
frontiers it had. The origin did not make up for that. Its text ranked below the inviter's oldest message, as one does that has expired at the inviter, and of those an origin also sends only the last 100.

**Fix.** A server keeps the union of its invitations' frontiers, and each invitee's number of exits at the time. Both return with its own records after a disk loss. After a recovery it forwards all
that is above that union, as it would have done on arrival.

**Failed attempt.** The first version also left out what ranked below the inviter's oldest message, and the seed still failed.

**What remains.** If a user of the invitee's camp has left since the invitation, that camp may have been absent, so it still gets only the last 100 from a recovering inviter. The origin sends the others,
unless they rank below every message that the inviter had.

**Cost.** About 8 bytes for each writer and 3 for each invitee, on the inviter's disk.

**Tests.** `inviter_forwards_all_texts_of_a_long_cut_that_it_got_during_its_recovery` in `directory/tests/invitations.rs`, and the seed in the simulator's `relations/history.rs`.
