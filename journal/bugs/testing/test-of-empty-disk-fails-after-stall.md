# The test of a message from an empty disk failed after a stall of the host

**Found by** a run of the test suites on a busy host.

**How it showed.** The new message sorted before its camp's earlier ones. Stopping the test's process for 16 s at a varying moment reproduced that in 3 of 48 runs.

**Cause.** The test needs the relay to answer before the server stops waiting for a neighbour, which takes 60 s of protocol time. After a stall the server was rightly in the case of the
other test, in which the order is corrected only once the notice of the loss has arrived.

**Fix.** The servers run in real time from the disk loss on. The assertion is unchanged, and 48 of 48 runs with that stall pass.

**Failed attempts.** Slowing the clocks from 50 to 10 times real time, which still left only 6 s.

**Test.** `message_sent_from_an_empty_disk_stays_after_the_earlier_ones_of_its_camp` in the daemon's `history.rs`.
