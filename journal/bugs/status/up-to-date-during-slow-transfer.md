# A camp is up to date while a long message trickles in (open)

**Found by** the fuzzer's comparison of statuses with the disks, on `--healthy` seed 400200800. It was not repeated on real processes.

**How it showed.** A hub's shared modem gave one leaf a frame of 100 bytes about every 20 s. The hub had a long message for it, and the leaf was up to date for 10 minutes. Seed 400000513 looks similar,
with a message of 8 kB on a link of 100 bps with bit errors, after a change of parent.

**Cause.** The supplier sent no report of lag. Probably its estimate of the transfer's time assumes a higher rate than the transfer gets. That is not confirmed, and no fix was tried.

**Test.** `known_issue_leaf_is_up_to_date_while_a_long_message_leaves_a_busy_shared_modem`.
