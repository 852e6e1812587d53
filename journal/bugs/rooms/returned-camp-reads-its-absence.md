# A camp that had once lost its disk read all of a later absence from a large room

**Found by** a model that retested rooms independently on real processes.

**How it showed.** A camp was removed from a private room of over 12 camps, and invited again. It showed every text of its absence, and not just the last 100.

**Cause.** After a disk loss a server fetches the room's skipped messages, and it never cleared that flag. Each later subscription fetched everything again, and an invitation grants the earlier keys.

**Fix.** An exit clears the flag, unless the server is refilling or knows of an own subscription that followed it.

**What remained.** A disk loss after the return had the same effect, since only a first invitation's frontier limited a refill.

**Failed attempt.** On its return a server appended both ends of its absence to its own log: its frontier at the exit, and that of the invitation. A refill withheld every large room's messages until that log was back,
and then hid those between the two. The expected-failure test passed, but the withheld messages were now shown after the recovery, when a server forwards what it shows. A wiped member thus sent all 150 texts
to an invitee that was entitled to 100 (`wiped_member_of_large_room_forwards_no_history_to_a_server_that_it_once_sent_its_state`), which is the same leak at another camp. On seeds 86 and 114 of
`concurrent_changes_converge_without_leak_or_loss`, withheld texts were also still unshown at the end. It was dropped.

Another model found two more ways on real processes. A returning server showed the texts of an origin whose log it had not passed yet, and an inviter that had not seen the exit sent every correction of the absence.
[Spans](../../room-history.md) ended all three, except for returns from before 0.4.0.

**Tests.** `server_that_once_lost_its_disk_gets_only_the_latest_texts_of_a_later_absence` and its neighbours in `directory/tests/invitations.rs`, and `directory/tests/history.rs`.
