# A former member showed a gap in place of a withdrawal

**Found by** the fuzzer, on `--rooms` seed 300001857.

**How it showed.** A camp left a signed private room, lost its disk, and fetched a withdrawal again whose key had been replaced meanwhile. After 6 hours it showed a gap in all of that origin's rooms.

**Cause.** The withdrawal waited for a confirmation, which goes only to the room's present servers.

**Fix.** A confirmation also goes to each former member that the withdrawal names as a recipient, under a key that decrypts nothing else.

**Failed attempt.** At first a former member merely reported no gap. The same seed then failed because the withdrawal, which was due there, had no effect.

**Large rooms.** A withdrawal does not name a subscriber, so one that had left still got no confirmation. It now does unless it left before the withdrawn text, by the sender's last rank at that exit.
The key that proves the sender's membership is then one that the subscriber is known to have, since the withdrawal's own may be from after its removal. A former member that got both the text and its withdrawal
before the sender, which had by then learned of the exit, is not served by that sender.

**Cost.** Two records for each such server. They are repeated only for other withdrawals or another key of either server, and no longer after each join.

**Tests.** `former_member_gets_withdrawal_whose_key_is_replaced` and `former_member_of_large_room_gets_one_confirmation_and_no_later_key` in `directory/tests/confirmations.rs`.
