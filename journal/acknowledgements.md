# Acknowledgements

Staff typed "copy", which went to 200 camps as urgent traffic. The target was that one order a minute, acknowledged by 200 camps, adds under 10% to the p99 of `peak`.

## Stored or not

Delivery queries are unstored records that relays merge, and copying them was the obvious design. But an acknowledgement must survive a cut, a restart and a lost
disk, cross nets, and be encrypted in a private room. Records would have needed custody at each hop, a confirmation from end to end, a net item and their own
encryption. A log message that names one recipient has all of that already, so only that design was built.

## Measurements

All are from the simulator: 300 servers of `peak` with sends from 600 to 2,400 s, seeds 21, 22 and 23, and the example `acknowledgement_cost SCENARIO.json 60 30 SHARE`.
Each of 199 camps acknowledges 30 s after it sees the order, on average, with a name of 9 random letters. With queries, another camp also asks for the whole
list of every order. The protocol changed between the three groups, so each has its own baseline.

| Design | Queries | p99, s | Worst server's p99, s | Wire MB |
|---|---|---|---|---|
| No orders | | 38.0 / 33.4 / 35.4 | 70 / 61 / 61 | 72.4 / 69.9 / 70.3 |
| Direct, answer in one message | Yes | 43.3 / 39.0 / 41.3 | 131 / 160 / 288 | 75.2 / 73.0 / 73.3 |
| Merged for 30 s, answer in one message | Yes | 42.9 / 37.2 / 39.2 | 76 / 78 / 106 | 74.5 / 72.1 / 72.5 |
| Merged for 60 s, answer in one message | Yes | 41.6 / 38.8 / 38.9 | 81 / 105 / 73 | 74.1 / 72.2 / 72.2 |
| Only the climb to the root, as a lower bound | Empty answers | 38.2 / 33.9 / 35.9 | 71 / 60 / 57 | 73.5 / 71.2 / 71.6 |
| No orders | | 38.1 / 34.2 / 36.2 | 72 / 64 / 55 | 72.3 / 70.1 / 70.2 |
| Direct | No | 39.3 / 35.9 / 37.8 | 81 / 132 / 258 | 74.4 / 72.7 / 72.8 |
| Merged | No | 37.9 / 33.7 / 36.1 | 74 / 66 / 59 | 73.7 / 71.8 / 71.8 |
| Merged, answer in lists of 8 | Yes | 42.7 / 40.2 / 40.9 | 106 / 197 / 186 | 85.5 / 82.0 / 82.9 |
| Merged, lists of 16 | Yes | 44.8 / 41.1 / 41.6 | 122 / 443 / 90 | 85.2 / 80.9 / 82.3 |
| Merged, lists of 32 | Yes | 42.4 / 38.7 / 40.5 | 84 / 172 / 87 | 81.4 / 78.3 / 79.1 |
| Merged, lists of 16 that start no stripes | Yes | 38.9 / 35.1 / 36.9 | 75 / 164 / 74 | 75.1 / 72.7 / 73.1 |
| No orders, at `59d12b0` | | 38.5 / 33.3 / 35.9 | 60 / 61 / 54 | 72.3 / 70.2 / 70.1 |
| **Chosen**: merged, lists of 16, no stripes | Yes | 38.8 / 34.7 / 36.8 | 72 / 74 / 76 | 74.5 / 72.7 / 73.1 |
| The same without merging | Yes | 39.1 / 35.8 / 37.7 | 76 / 190 / 160 | 75.1 / 73.7 / 73.6 |
| The same with the answer in one message | Yes | 41.1 / 37.4 / 38.2 | 100 / 83 / 78 | 74.1 / 72.6 / 72.4 |
| Chosen, every camp acknowledges within about 1 s | No | 38.5 / 34.0 / 36.3 | 64 / 57 / 61 | 73.5 / 71.6 / 71.7 |

The first guess was that 200 separate messages caused the first row's 14 to 17%. Merging hardly helped, because most of it was the answer: 13,000 bits
in one message hold back every later message of the order's origin on the way to the root. Short lists made it worse at first. Their steady 200 bps made the
origin look dominant, so it started ten stripes, whose announcements cost 10 MB. Lists no longer count toward that.

Merging by itself gains 1 to 6% of the p99. It matters more to the worst server, whose p99 is up to four times higher without it. It costs the
acknowledgement 18 s at the median. A period of 60 s gained nothing over 30 s. The direct path stays for small, private and signed rooms.

The chosen design was then run for the full hour of `peak` on seeds 101, 102 and 103, at `fe0f575`. Every acknowledgement arrived, after 33 to 36 s at the median.

| Load | p99, s | Added | Worst server's p99, s |
|---|---|---|---|
| No orders | 33.5 / 42.1 / 38.8 | | 94 / 75 / 65 |
| Orders, no queries | 33.6 / 42.5 / 39.3 | 0.3 / 1.0 / 1.3% | 73 / 84 / 100 |
| Orders, each with a query | 34.1 / 46.0 / 40.4 | 1.8 / 9.3 / 4.1% | 121 / 108 / 130 |

At `bdae197` the last row is 34.5 / 46.0 / 40.4 s. The baselines of seeds 101 and 102 are unchanged there, and that of seed 103 was not measured.

## The collector

Every message climbs to its tree's root anyway, so merging there costs no detour, and both legs are ordinary messages. The root is the one new point of failure.
A sender repeats its acknowledgement directly if its root changes within 15 minutes. Repeating all of a day's at each change of root would have cost more than merging saves.

That lost an acknowledgement whose collector died later, with every copy of its list. A confirmation from the order's origin would cost a message for each acknowledgement, more than
merging saves. The sender therefore remembers the collector, and repeats its older acknowledgements, one every 30 s, only once that server has been unreachable for 15 minutes.
This costs nothing while the collectors live, and at most one direct message for each acknowledgement otherwise.

A root first collected its own acknowledgements. A test that wipes the collector showed that these returned from a neighbour as already handled, and were never
passed on. A root now sends its own directly.

## Signed rooms

A signature would quadruple an acknowledgement, and a collector's signature would let it forge the others. An acknowledgement has one reader, so it carries a 64-bit MAC under
the two servers' X25519 secret instead. Merging those was not built: the collector could not verify them, so a forged entry could displace a real one. Their cost was not
measured, since scenarios have no signed rooms. It should be that of the direct rows with 64 more bits on about 170.
