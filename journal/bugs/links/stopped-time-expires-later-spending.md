# Restarts during a cut exceeded a budget

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp was off for a window, and then restarted 38 times during a cut. It offered 54,842 bytes of a budget of 50,000.

**Cause.** The neighbour's credit for the time off advanced the ledger's clock, and so also expired the handshakes of the last minutes.

**Fix.** Bytes that were recorded after the announcement move forward with the clock.

**Cost.** Up to 2% of a budget expires later than it could.

**Test.** `credit_for_stopped_time_does_not_expire_later_spending` in `link/medium/allowance.rs`.
