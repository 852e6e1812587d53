# A camp is up to date while a message waits further away

**Found by** the fuzzer's comparison of statuses with the disks, on seed 200020160 and `--healthy` seed 200020139.

**How it showed.** A camp reported no delay and nothing missing for 30 minutes, while a long message of its room crossed two links
of 100 bps elsewhere.

**Cause.** Reports of lag and backlog go only away from a tree's root. A message that waited on its way to the root was known to
the next relay alone. A long message in catch-up was in no report at all while its fragments were sent.

**Fix.** A relay whose link has been behind for 3 minutes reports the rooms and recipients of the waiting messages. The report
follows the messages' tree in both directions, and is filtered by each child's rooms, so a camp that lacks nothing stays up to
date. It costs a few bytes on those links when a delay starts and ends. Servers of 3ade0ca skip the record and do not pass it on.
[Nets came later](up-to-date-while-message-waits-for-net.md). A first version counted a transfer that its peer no longer
requested, which left a camp catching up for ever on seed 200000024.

A model that retested this switched the origin off. Its messages then move by search, which the report did not cover, so the camp was up to date for 22
minutes. Fetches for an absent origin now count too. A period of about 6 minutes remains, until the search has started and lasted 3 minutes.

An origin left its own messages out of the report, so their recipients were up to date while they waited for its link. They count
now, on real processes too.

**Limit.** A message that waits for under 3 minutes at each of several relays is in no report. Its recipient sees the same as if the
message had not been written, unless every short wait is reported on every link. A relay of 3ade0ca passes no report on.

**Test.** `relay_delays` in the simulator's suite, with one expected failure for the short waits. Both seeds pass now.
