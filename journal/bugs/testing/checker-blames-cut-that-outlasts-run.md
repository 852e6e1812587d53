# The checker blamed the protocol for a cut that outlasted the run

**Found by** a model that tested overload and the checker independently.

**How it showed.** A cut of two hours in a shorter run gave "promises VIOLATED: delivered".

**Cause.** Only faults without a duration counted as lasting.

**Fix.** The final network is that at the end of the run.

**Test.** `outage_that_outlasts_the_run_excuses_delivery` in `thicket-sim/tests/checker/promises.rs`.
