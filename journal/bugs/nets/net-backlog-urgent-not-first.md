# A net's catch-up did not send urgent messages first

**Found by** two models that tested nets on real processes.

**How it showed.** An order arrived after all 150 normal messages of the backlog, in 990 s. On a link it took 26 s.

**Cause.** Only links searched requested ranges for urgent messages.

**Fix.** A net searches the last 16,384 numbers of each requested log, again as further messages arrive, and sends the urgent ones first within the share of catch-up.

**Cost.** A backlog is read twice from the disk.

**Tests.** `catch_up_starts_with_urgent_messages` in `nets/replication.rs`.
