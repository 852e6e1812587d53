# Fragments crossed a link twice if it had a parallel one

**Found by** the fuzzer, once its checker counted the bytes of fragments (seeds 574 and, with `--rooms`, 100000657).

**How it showed.** A long message had been on its way over two links to the same neighbour. After the receiver's restart, one link carried 102 bytes of its 74.

**Cause.** The received fragments were stored by neighbour, so each link overwrote those of the other.

**Fix.** They are stored for each link.

**Cost.** If parallel links are reordered in the configuration, or a message changes its link after a restart, it starts again on the other one.

**Test.** `parallel_links_each_resume_their_own_fragments_after_restart`.
