# A station was catching up for hours with nothing to receive

**Found by** the fuzzer, with `--nets` and seed 310002.

**How it showed.** Two stations reported one missing message for six hours. It was for a room that they were not in.

**Cause.** Their parent had named the log with its length, and they answered with an open request. The parent had meanwhile started to send that log unasked, and defers the numbers of other rooms until the next message.
An open request ended that deferral only for a length that was named after it. The stations did not ask again, since their request covered the numbers.

**Fix.** An open request ends the deferral of all that the log has at that time.

**Cost.** At most one short item for each open request.

**Test.** `open_request_ends_deferral_of_length_that_was_announced_before_it`.
