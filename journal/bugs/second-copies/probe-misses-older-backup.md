# A holder's restore from before its disk loss went unnoticed

**Found by** the fuzzer (`--nets`, seed 100310096), and traced by a model that worked on nets. It was not repeated on real processes.

**How it showed.** A holder lost its disk and got new copies, of which it confirmed a low number last. It was then restored from a backup that had that message and lacked the later ones. The origin reported nothing unsent.

**Cause.** A new session probed only the message that was confirmed last, on the assumption that a disk loses its latest writes first.

**Fix.** It also probes the highest number of the range.

**Cost.** One more number in an `Offer`, or one more probe on a net, where the two differ.

**Test.** `holder_that_has_only_the_message_which_it_confirmed_last_counts_as_lost`.
