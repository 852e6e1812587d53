# The planner: verdict, upgrades and byte estimates

## The verdict

The earlier `thicket plan` printed percentiles over all deliveries, in which one starved camp of 300 does not show. The verdict is
therefore per camp: urgent p99 within the limit while the camp has a path, and nothing refused or undelivered, on the worst of
several seeds.

On 300 camps (the topology of `peak`, seed 51, three seeds, release build, an 8-core machine that other runs shared at a load
of 5 to 13), the verdict took 2 min 56 s. A whole plan with six upgrades and the full mesh took 9 min 41 s. To spend less time on coding text, the
planner now draws its messages from 2,000 bodies. After that, the verdict took 2 min 20 s (417 s of CPU time) for the topology and rooms of
`peak` on seeds 101 to 103, pinned to 8 cores of a machine at a load of 32. Each seed is one thread, so more than three cores gain little.

## Upgrades

Each candidate is simulated with the traffic of the worst seed, because the fullest link is often not the one at which
messages wait. At first an upgrade was listed if any figure improved, and one was recommended for moving the late share from 0.7% to 0.5%,
which is the noise of a run. It must now remove a failing camp, or a fifth of the lateness or of the p99.

`crates/thicket-sim/tests/plan.rs` plants a slow link, a spent budget, a shared modem, a fading path, a camp without a link and an overloaded net.
In each case the first recommendation makes every camp pass.

Four larger federations followed: 40 camps in three meshed regions, at 1.5 messages/s, with one region behind the planted
bottleneck. These are simulator figures, for the worst of three seeds.

| Bottleneck | First seed | Failing camps, p99 | First recommendation | Failing camps, p99 with it |
|---|---|---|---|---|
| A link of 100 bps | 101 | 10, 335 s | 600 bps on that link | 0, 19.4 s |
| A budget of 15 kB an hour | 104 | 40, 846 s | Lift it | 0, 19.8 s |
| A modem of 150 bps for two links | 107 | 11, 307 s | 600 bps on that modem | 0, 16.5 s |
| Fades of 2 minutes in every 7 | 110 | 40, 454 s | A path without fades | 0, 15.5 s |

The first and third also listed two links of another region each, which "cut" the p99 by up to 42% and repaired at most one camp. An
overloaded run varies by far more than the threshold of a fifth. When one upgrade suffices, only others that suffice are now listed.

Sizing by a rule alone failed on a net: four times the rate left 2 of 4 camps failing, with a p99 of 132 s, since the rule does not know
the cost of turns. Instead of a second rule for nets, the rate is doubled while the simulation still finds the same bottleneck.

The advice to follow only urgent messages is computed from the cuts, and kept out of that ranking. It removes deliveries
instead of speeding them up, so it would outrank real upgrades on every figure.

## Byte estimates against real processes

The example federation, seed 41, against `cluster run` at time scale 20. The table has the estimate's error for each
of the four metered senders.

| Idle sample of the planner | Busy hour | Idle hour |
|---|---|---|
| Shorter than now | +7%, +2%, +7%, -1% | -15%, -15%, +3%, -3% |
| 6 h | -1%, 0%, +2%, -2% | +22%, +13%, +4%, +7% |

The rows are from different commits. An idle hour is about 1 kB, which is a few dozen keep-alives, and the real idle run lasted two
simulated hours, so much of that error may be sampling. On one unmetered link it reached +45%.

A longer run confirmed that. It used the example with 1,200 bps to Jérémie, at 17a246f, with seed 101: real processes for the busy hour
at time scale 8, and for hours 2 to 5 of an idle federation at time scale 25.

| Senders | Busy hour | Mean of four idle hours | Each idle hour |
|---|---|---|---|
| The 4 metered ones | +3%, +4%, -1%, -1% | +7%, +5%, +5%, +6% | 12 of 16 within 15%; -10% to +34% |
| The 22 others | -4% to +11% | -17% to +13%; 21 within 15% | |

One real sender's idle hours were 1,134, 1,053, 1,263 and 849 bytes, so no estimate is within 15% of each of them. A month has 720.

## Urgent messages only

A server that follows only a room's urgent messages subscribes to an alias of the room, which every set of rooms treats as a
subset of that room. Filters, coverage and grafts needed nothing else. A founding member's rooms are implied by its server ID
in an interest, so opting out at run time adds a marker to the interest instead of removing anything.

| `orders`, 300 servers, simulator | Seed 61 | Seed 62 | Seed 63 |
|---|---|---|---|
| Urgent p99 | 37.2 s | 36.2 s | 37.9 s |
| Worst server's p99 | 64.9 s | 65.8 s | 58.1 s |
| Refused sends, and violations in the outside checker | 0 | 0 | 0 |

Nothing was tuned on these seeds. The trees assume that a fifth of a room is urgent, which is this preset's share.
