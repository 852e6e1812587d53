# Half-duplex radios

All figures are from the simulator, on tuning seeds, one run each. The `radio` preset misses its target of a p99 of 300 s.

## The limit

The cut bound of `radio` is 14.7 messages/s, but it ignores what a frame costs and that a relay's one radio sends every
copy. A full frame of a 300 bps link takes 1.46 s of a 1,200 bps radio for 112 bytes, and 11% of such frames are lost
to random loss, bit errors and fades. That is 45% of the radio's rate.

A better estimate came from an offline plan: one Steiner tree for each room from the satellite gateways, rerouted 12
times with weights that grow with the load, and averaged. It assumes 150 bits a message, full frames, and no
acknowledgements, turnarounds or control records. It is a heuristic and not a bound.

| Seed | Busiest radio at 2.5 messages/s | Implied capacity | Mean of all radios |
| --- | --- | --- | --- |
| 1 | 99% | 2.5 messages/s | 23% |
| 2 | 72% | 3.5 | 23% |
| 3 | 70% | 3.6 | 23% |

So the preset runs at 70 to 99% of what a central planner with a tree for each room achieved. The first guess, from the
16% load on the tightest cut, was that capacity was plentiful and only the timers were wrong.

## The link layer

Both ends offered the whole rate of a link that they share. Queues grew in the modems, which caused overflows, false
losses and false failures. On `radio` with 100 servers (seed 1), accounting for the peer's airtime and for both modems in
the timeouts took overflows from 348 to 1, late frames from 655 to 6, and repairs from 98 to 13. It did not improve p99,
which stayed above 4,500 s because the trees overloaded links. Reporting to the trees the rate that preambles, turnarounds
and a small MTU really leave brought it from 4,718 to 1,764 s.

The remaining options were compared on a fixed tree of 100 servers at 1.5 messages/s, where the busiest radio is full.

| Change | p95 | p99 | Kept |
| --- | --- | --- | --- |
| The radio is charged half of each turnaround | 218 | 448 | No |
| It is charged none, since other links use that time. The next rows each change this one | 83 | 159 | Yes |
| Resends go first | 77 | 123 | Yes |
| Requests after 16 saturation intervals instead of 8, and advisory records wait for a frame | 78 | 122 | Yes |
| Links with full frames go 20 s ahead | 98 | 181 | No |
| That, and bursts of full frames under one preamble (commit 566b6d9) | 113 | 195 | No |
| That, and bursts of frames of half the length, for fewer bit errors | 162 | 313 | No |
| A second frame, usually the tail probe, offered directly behind each long frame | 197 | 464 | No |

Bursts were expected to be the main gain, and all three forms lost, with 22 to 133 buffer overflows. The likely reason is
that the node cannot see when its radio really transmits. The peer's frames shift the first frame of a burst, another link's
frame gets between, and the second pays a preamble that the node has not counted. Bursts need a modem that reports the
end of a transmission.

Parity had no consistent effect on half-duplex links (p99 of 161 s with it and 123 s without on a fixed tree; lower with
it on two meshes) and takes airtime that the peer needs, so it is off there. Every frame on such a link can then start the
receiver's hole timer. The sender no longer infers anything from send times, which removed the last false loss on a
lossless half-duplex network.

## The trees

At 300 servers the trees made 10,000 parent moves in 50 minutes. A move on a radio takes longer than the interval to the
next decision, so its own records probably looked like congestion and caused further moves.

| Seed 3, 2.5 messages/s, 900 s to drain | Moves | p50 | p95 | p99 |
| --- | --- | --- | --- | --- |
| No hold after a move | 10,363 | 89 | 1,533 | Not delivered in time |
| Hold for 4,000 bits of the new link, and more frequent summaries | 7,644 | 74 | 838 | 2,063 |
| Hold for 10,000 bits, and more frequent summaries | 5,091 | 65 | 624 | 1,605 |

On seed 2 a hold of 20,000 bits alone took the moves from 9,952 to 3,522, p50 from 90 to 58 s and p95 from 1,190 to 936 s.
The hold is kept. A higher congestion threshold, half the assumed traffic and a higher reported link rate each left p99 between 1,700
and 1,800 s. What remains is queueing at a few relays whose radios the trees overload, and they include the ones that are
busiest in the offline plan.

With the hold alone, seed 3 has a p50 of 61 s and a p99 of 1,652 s at 2.5 messages/s, and 509 of 6,058 sends are refused.
At 1 message/s the p99 is 171 s, the worst server's is 1,272 s, and nothing is refused.
