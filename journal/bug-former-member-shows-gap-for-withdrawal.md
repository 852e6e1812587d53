# A former member showed a gap in place of a withdrawal

**Found by** the fuzzer, on `--rooms` seed 300001857.

**How it showed.** A camp left a signed private room, lost its disk, and fetched a withdrawal again whose key had been replaced meanwhile. After 6 hours it showed a gap in all of that origin's rooms.

**Cause.** The withdrawal waited for a confirmation, which goes only to the room's present servers.

**Fix.** A confirmation also goes to each former member that the withdrawal names as a recipient, under a key that decrypts nothing else.

**Failed attempt.** At first a former member merely reported no gap. The same seed then failed because the withdrawal, which was due there, had no effect.

**Cost.** Two records for each such server, whenever the confirmation is sent. A former subscriber of a large room is not named by the withdrawal, and gets no confirmation
(`known_issue_former_member_of_large_room_gets_no_confirmation`). No fix for that was tried.

**Test.** `former_member_gets_withdrawal_whose_key_is_replaced` in `directory/tests/confirmations.rs`.
