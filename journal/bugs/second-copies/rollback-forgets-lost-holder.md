# An origin's rollback made it forget that its holder had lost its disk

**Found by** the fuzzer (`--rooms`, seed 300000093). It was not repeated on real processes, where a holder that knows of its loss also announces it.

**How it showed.** A holder lost its disk and fetched the probed messages again. The origin was restored to a time before that, found all probes answered, and reported nothing unsent with the only copy of the others.

**Cause.** A probe repairs what it tests, so only the origin's disk recorded the loss.

**Fix.** An origin that learns of its own rollback takes all its holders for gone.

**Cost.** After a restore, the messages without reachable recipients count as unsent until a neighbour has confirmed them again. A net carries them again.

**Test.** `renewal_resumes_after_rollback_of_origin`.

An origin that had written nothing since its backup [did not learn of its rollback](silent-rollback-forgets-lost-holder.md).
