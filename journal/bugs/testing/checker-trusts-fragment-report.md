# The checker did not count the bytes of fragments

**Found by** a model that tested overload and crossings independently, and a model that reviewed the checker's changes.

**How it showed.** A long message crossed a link again after each restart of its receiver, and the simulator reported that crossings were kept.

**Cause.** The checker saw a repeated fragment only if its receiver reported it as one, which a receiver that has forgotten it cannot do. Separately, a late frame whose offer was no longer tracked
was allowed no airtime, so more resends were excused than before offers were tracked.

**Fix.** The simulator passes the length of each decoded fragment to the checker, which adds them up for each link and message. An untracked offer has the airtime of an empty frame again.

**Cost.** `frames.jsonl` has no field for fragments, so a check of files, or of real processes, still relies on the receiver's report.

**Test.** `fragments_of_message_add_up_to_its_length_across_restarts_of_receiver` and `late_frame_with_unknown_offer_has_airtime_of_empty_frame`.
