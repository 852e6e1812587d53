# A camp was up to date while a long message took minutes to reach it

**Found by** the fuzzer's comparison of statuses with the disks, on seeds 200000042, 200000064 and 200000066.

**How it showed.** A message of 8 kB took over ten minutes on a link of 100 bps. Its receiver reported no delay, nothing missing
and no catch-up meanwhile.

**Cause.** A supplier reports a delay from its queues. A message that is longer than a frame leaves the queue when its transfer
starts.

**Fix.** The reported delay includes the airtime of the unacknowledged bytes of live transfers. A first attempt counted every such
transfer, also those that the peer had stopped requesting, which stay until the next frame is filled. Idle links then reported a
delay for ever.

**Test.** `server_is_behind_while_a_long_message_takes_minutes_to_reach_it`.
