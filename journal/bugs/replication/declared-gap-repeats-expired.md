# A declared gap made other servers show expired messages again

**Found by** a model that tested the protocol's core independently.

**How it showed.** An origin lost its disk and declared its expired messages a gap. A camp that had been off still had them, and a third server showed them a
second time.

**Cause.** The gap was recorded and requested again below the server's own `expired_end`.

**Fix.** A declared gap starts at `expired_end`.

**Cost.** None.

**Test.** `declared_gap_does_not_show_expired_message_again` in `log/tests.rs`.
