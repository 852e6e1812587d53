# A camp is up to date while a long message trickles in

**Found by** the fuzzer's comparison of statuses with the disks, on `--healthy` seed 400200800. It was not repeated on real processes.

**How it showed.** A hub's shared modem gave one leaf a frame of 100 bytes about every 20 s. The hub had a long message for it, and the leaf was up to date for 10 minutes. Seed 400000513 looks similar,
with a message of 8 kB on a link of 100 bps with bit errors, after a change of parent.

The same showed on real processes for 4,000 bytes over five hops of 150 bps, which take 80 s each.

**Cause.** Every report depended on the wait at one link, as measured or estimated there. No relay knew how long the message had been under way.

**Fix.** A relay reports a live message at once if it is 3 to 4 minutes old, and is in a transfer or behind a queue of 45 s. That includes a leaf.
A message that takes 45 s of the link is reported at any age. The rule of age alone passed in the simulator, and not on real processes with a scaled protocol clock.

**Failed attempt.** Taking the age from the estimated offset of the origin's clock. A relay may have that estimate from this very message, which then seems new. The wall clock errs toward reporting,
unless the origin's clock is ahead. The rule of 3 minutes at one link then still applies.

**Test.** `member_is_not_up_to_date_while_a_message_waits_briefly_at_each_of_several_relays` and `leaf_is_not_up_to_date_while_a_long_message_leaves_a_busy_shared_modem`.
