# Two stations collided in every cycle

**Found by** a model that tested stalls on real processes.

**How it showed.** Two stations that could not hear each other posted at the same time on a net at 10% load. Their urgent reports took 270 to 498 s, until both sessions timed out.

**Cause.** A slot started early if its station heard the previous one. With an overlap of 0.55, the slot after that started inside the first, and carrier sense also pushed stations into later slots. The demand that would have ended the overlap was in the destroyed frames, and nothing was random.

**Fix.** The coordinator never sets overlaps. Stations still obey those of an older coordinator, since all must compute the same schedule. Overlapping only among stations that all hear each other was considered and not tried: two modems that wait for the same carrier start together, and a fade defeats carrier sense.

**Cost.** Cycles are longer. In the simulator, on seed 1 of each scenario, with the other fixes of the nets up to the retirement:

| | Before | After |
|---|---|---|
| `nets`, median and p99 | 29 s, 109 s | 37 s, 138 s |
| `nets-rejoin`, p99 of bystanders | 181 s | 224 s |
| `nets-relay-death`, p99 of bystanders | 142 s | 161 s |

No send was refused in any of them.

**Tests.** `stations_that_are_hidden_from_each_other_answer_roll_call` in the simulator's `nets/access.rs`: 449 s before, under 60 s now.
