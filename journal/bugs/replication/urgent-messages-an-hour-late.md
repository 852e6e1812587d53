# Accepted urgent messages were over an hour late

**Found by** a model that tested overload in the simulator, on half-duplex radios at 5 messages/s and five times that.

**How it showed.** The p99 was 4,981 s, although 45,529 sends were refused. Only 32 of those were urgent.

**Cause.** The root compared the urgent rate with the rate before the overload, which was itself twice the capacity. So the urgent quota never shrank. And servers that had fallen behind
left the root's count, so the overload ended while 49 of 300 were behind.

**Fix.** The quota also shrinks with the delay, once that exceeds 100 s and over half of the accepted messages are urgent. Servers that fall behind during an overload go on counting.

These are single runs of `radio-overload` seed 21 with `--rate 5 --duration-s 3300`, on which the constants were chosen:

| Variant | p99 with 100 servers | With 300 | Urgent refused, of those runs |
|---|---|---|---|
| Before | 2,951 s | 3,828 s | 286, 58 |
| The quota follows the delay from 200 s | 1,793 s | | 1,957 |
| Without a threshold, and the overload lasts while the delay is 80 s | 1,298 s | 1,428 s | 2,095, 2,911 |
| **The fix** | **1,209 s** | **1,591 s** | 2,183, 3,123 |

The third refuses urgent messages while they are a minority, and slow camps could prolong its overload for ever. With seed 21 and `--duration-s 3000`, `overload` and `radio-overload` at its own rate are unchanged.
`nets-overload` goes from 257 to 254 s, and refuses 7 urgent messages instead of 3.

**Limit.** What was accepted in the 8 minutes before the overload was noticed still has to drain. The worst delivery took 3,522 s, against 5,829 s. A federation of under 40 servers that starts
beyond its capacity has no general overload, and its urgent quota stays as it is.

**Tests.** `urgent_quota_shrinks_if_urgent_messages_exceeded_the_capacity_from_the_start` in the simulator's `overload.rs`, and `overload_lasts_while_servers_are_behind_only_if_they_fell_behind_during_it`.
