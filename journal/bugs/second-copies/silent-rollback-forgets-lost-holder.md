# A rollback that no message revealed made an origin forget that its holder had lost its disk

**Found by** the fuzzer (`--rooms`, seed 300000093), after [the first fix](rollback-forgets-lost-holder.md) for that seed.

**How it showed.** A holder lost its disk and fetched the probed messages again. The origin was restored to a time before that, and reported nothing unsent with the only copy of the others.

**Cause.** Nothing that the origin had written since its backup had left it, so it took its disk for current. The simulator's nodes send no notice of a disk loss. A real server does if it learns of the loss, and
that notice resumes the renewal, so on real processes it took a holder that started from an old image. The origin then lost 294 of 400 messages with its disk.

**Fix.** An origin whose probe shows a loss appends an empty lineage record. A rollback to before the probe then loses a record that other servers have, and the origin doubts all its holders.

**Limit.** The record is written within 15 s, and has to leave the origin. An origin that is rolled back before that has the same disk and hears the same answers as one whose holder never lost anything.
The seed itself is such a case, and still fails in the simulator: its holder stops 8 s after the probe, and the origin is restored before it returns.

**Cost.** One empty record to all servers from each neighbour whose probe fails.

**Test.** `renewal_resumes_after_rollback_of_origin_that_had_written_nothing_else`, `notice_of_disk_loss_resumes_renewal_after_silent_rollback_of_origin`, and
`renewal_continues_if_origin_is_rolled_back_at_once_after_failed_probe`. [Disk tokens](../../durability.md) have since replaced the probes, and removed the limit.
