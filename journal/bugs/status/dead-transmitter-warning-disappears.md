# The warning of a link with a dead transmitter disappeared

**Found by** a model that tested the operator's tools independently.

**How it showed.** A camp that heard its peer but could not send warned for 18 minutes, and then showed `connecting` without a
warning.

**Cause.** A connecting link was excused while its peer had been heard recently, and the peer's handshakes renewed that.

**Fix.** The excuse ends when the link has not been up for 3 minutes. The first fix counted that time from the first
status report that saw the link down, so a single `thicket status` had no warning. The link now reports the time itself.

**Test.** `link_that_is_heard_but_never_connects_raises_a_warning` in `thicket-server/tests/daemon/operator.rs`.
