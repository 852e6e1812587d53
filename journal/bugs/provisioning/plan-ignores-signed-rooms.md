# `thicket plan` approved a plan that fails with its signed room

**Found by** a model that tested the operator's procedures independently.

**How it showed.** The report was identical with and without `signed = true`. Real servers refused 34 of 292 urgent sends of the
approved workload.

**Cause.** A scenario had no signed rooms, so 64 bytes of each message were not simulated.

**Fix.** A scenario's configured room has the field `signed`, which the planner sets and which the simulator and `thicket cluster
run` follow.

**Test.** `signatures_count_against_a_slow_link` in `thicket-sim/tests/plan.rs`.
