# From 65% of an allowance, urgent messages were paced like normal ones

**Found by** a model that tested the protocol's core independently.

**How it showed.** With two thirds of a daily budget spent, 4 of 6 orders had not arrived after 30 minutes.

**Cause.** An origin's share of the urgent queue was computed from the paced rate of about 1 bps. One order exceeded it, and the next went to the live queue,
which frames for urgent messages skipped.

**Fix.** The share uses the unpaced rate, and a frame for urgent messages takes the deferred ones from the live queue.

**Cost.** None.

**Test.** `urgent_messages_are_not_paced_with_normal_ones`.
