# One unstable station stopped all catch-up on its net

**Found by** the fuzzer, on `--nets` seed 500112 with each net's budget set to 5% of its rate.

**How it showed.** A station without any loss got nothing new for two days. Its parent spent the whole budget on one long message,
which that station received again every five hours.

**Cause.** A long message is repeated if a station enters the stream between two of its parts, and it goes ahead of all requested
answers. Another station, which only listened, entered again every hour, so no transmission was the last. An urgent one stopped
the live messages too. A station in a crash loop has the same effect without a budget.

**Fix.** From its second repetition on, a message waits until the stream has carried as many other bits, or nothing else waits.
Leaving the message to a request was rejected without a trial: the new station would acknowledge its last symbols, and so count as
its holder. [Why that station entered so often](../nets/child-leaves-parent-that-saves-budget.md) is a second bug. The repetitions
still take airtime for as long as a station keeps entering.

**Test.** `long_message_that_receivers_keep_interrupting_leaves_room_for_other_messages`.
