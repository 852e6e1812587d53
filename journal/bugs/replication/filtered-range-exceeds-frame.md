# A filtered range that exceeded a frame hung the node

**Found by** `healthy_network::fixed_fuzz_seeds_pass`, which never ended after a change of timing. Seeds 131 and 211 stopped at one simulated instant, and a debugger showed both in `Engine::poll_transmit`.

**Cause.** A live filtered range describes up to 12 skipped messages, each with up to three recipients. On a link of 48-byte frames that can exceed an empty frame. A range has no fragments, so its scan stayed first, no datagram
was built, and the link stayed due. `poll_transmit` repeats until a due link gives a datagram. It needed no fault: a burst of private texts for three other servers was enough.

**Fix.** A range that does not fit in an empty frame is sent without its destinations, which are optional.

**The kind.** After 10,000 attempts without a datagram, a link pauses for a second, so the loop ends whatever the cause is. Builds with debug assertions, which include the tests and the fuzzer, panic there.

**Test.** `filtered_range_with_many_destinations_crosses_a_link_with_the_smallest_frames`.
