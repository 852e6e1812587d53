# A station three hops from the coordinator got few turns

**Found by** the model that fixed the overload behind relays, in the simulator.

**How it showed.** On a chain of six stations at 1,200 bps, with a message every 15 s, some took half an hour, and sends were refused.

**Cause.** A busy net's plan holds for one cycle, so a hidden station has a turn only if its slot follows that of its relay. The coordinator tried all 256 orders in turn, which serves the third hop in half of the cycles, and the fourth in a sixth.

**Fix.** The reports of the stations in its range tell the coordinator which hidden ones are two hops away. It takes turns among the orders that best put those first.

| Slowest message, 4 seeds, simulator | Before | After |
|---|---|---|
| That chain | 1,052 to 1,941 s | 113 to 211 s |
| A binary tree of 12 at 1,200 bps, a message every 15 s | 237 to 321 s | 153 to 163 s |
| That tree at 150 bps with 3 s of latency and a preamble of 2 s, a message every 120 s | 1,557 to 4,226 s | 1,125 to 1,677 s |
| The same, with a message every 12 s | 4,402 to 5,954 s | 3,536 to 3,960 s |

**What the channel forces.** In that slow tree a cycle takes 125 to 180 s, since each of 12 stations needs its preamble, header and guard times. The longest path has six hops, and each waits for a turn, so a message takes 12 to 18 minutes without any queue.
In the overload the median is 15 minutes. The hour of the slowest ones is a queue: the price has to travel the same hops, and the messages that are accepted meanwhile cross six relays. That part is
not fixed (`known_issue_overloaded_net_with_several_relays_accepts_messages_that_arrive_an_hour_late`).

**Cost.** None on the wire. Beyond the third hop the order is still a matter of chance.

**Test.** `every_station_of_chain_gets_turns_under_light_load`.
