# An idle net stayed busy after one-way cuts

**Found by** the fuzzer, and then a model that reproduced it on real processes.

**How it showed.** With nothing to send, a net carried over four times as many frames as before the cuts.

**Cause.** A station that could not hear became a coordinator, and each of its plans drew a grant and three plans from its neighbour. A coordinator that nobody heard answered the other term in the same way.

**Fix.** After six unanswered invitations, each further one waits longer, up to eight beacon intervals. That alone left 157 frames in 30 minutes, against 314 before and 70 on the healthy net. A coordinator that nobody has followed for 3.5 heartbeats now also yields, and a station that nobody hears replaces no coordinator.

**Cost.** When such a cut heals, the invitation can take eight beacon intervals. A station that hears nothing still sends plans, which take 4% of the channel.

**Tests.** `idle_net_stays_idle_after_one_way_cuts` in `nets/access.rs`.
