# `thicket plan` said WORKS without having sent a message

**Found by** a model that tested the clients and commands independently, from reading.

**How it showed.** A rate so low that no message was generated gave WORKS for any links.

**Cause.** A camp without samples has no failure.

**Fix.** Such a plan is refused.

**Test.** `plan_without_any_message_is_refused` in `thicket-sim/tests/plan.rs`.
