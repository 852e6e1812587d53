# A flood was not refused after the slow camp of a small room had restarted

**Found by** a model that retested overload on real processes.

**How it showed.** The 300 bps camp of a room of three restarted, and another camp sent 2 messages a second. None of 3,000 was refused, and the slow camp fell 75 minutes behind.

**Cause.** The allowance for a restart hid that camp's delay until it counted as behind. Members that are behind set no price while they are under 35% of a room, so any delay that passed 634 s before a price
had stopped it then grew without limit.

**Fix.** In a room of under 8, a quarter of the members set the price even when they are behind, but only at a server that has sent the room over its share of 50 bps for 10 minutes. That is half of the slowest link.
In the simulator, the worst delay of an hour's flood fell from 7,466 s to 594 s.

A model that retested this found two gaps in the first version. It counted each unpriced message as at most two typical ones, which hid a flood of long texts. And it gave each server 25 bps, so three of them exceeded a 100 bps link.

**Rejected.** Counting such a member at every server. A camp that is behind because of a large room would then limit the ordinary talk of all its small rooms.

**Cost.** Such a camp still limits a server that sends one of those rooms over 100 typical messages in 10 minutes, or 67 in a room of four.

**Tests.** `flood_of_long_messages_or_of_several_servers_is_refused_after_restart_of_slow_member`, `flood_of_small_room_is_refused_after_restart_of_its_slow_member` and `member_that_is_behind_for_larger_room_causes_no_refusal_in_small_room`.
