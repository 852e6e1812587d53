# The model of a net, its baselines and the floors with loss

All figures are from the simulator, with 300 servers, an hour of traffic and coded text that the model was not trained on.

## The medium

The link model computed a frame's whole schedule when it was offered. That cannot work on a net: when a modem transmits
depends on carriers that do not exist yet, and whether a frame survives depends on transmissions that start during it. Nets
therefore add two events to the model's queue, an attempt to access the channel and the end of a frame.

- Noise and fades are drawn when a frame starts, because a link's fades are generated forward in time and carrier sense
  consumes them meanwhile. Collisions are decided when it ends, from each station's last two carriers.
- At equal times a frame's end precedes an attempt. Otherwise a waiting modem would find the channel clear between two
  frames of one burst.
- A waiting modem wakes at the end of the frame that it hears, at the next fade on that link, or at a cut.

Links of a net stay in the list of links, so faults, counters of loss, and the delay tracer needed no second form. Only
offers use the new type `Medium`. One alternative was a separate list of hearing pairs; every fault would then have
needed two variants.

Separate clocks are drawn only in scenarios with nets, which keeps the results of all other scenarios comparable with
earlier ones. A run on several hosts refuses nets, since each host would see a different order of carriers.

## Baselines

Capacity here is the highest rate with p99 ≤ 150 s and nothing refused, to within 5%, on 48 nets of 100 to 1,200 bps:

    thicket-compare nets/scenario.json --text coded --p99-limit-s 150 --server-p99-limit-s inf \
        --systems thicket-links-on-nets,net-flooding3,net-flooding4,flooding

| System | Capacity on seeds 31, 32 and 33, messages/s | Within 120 s at 5 messages/s |
|---|---|---|
| The point-to-point protocol between all stations (ff5d884) | Under 0.04 on all three | 11 to 12% |
| Broadcast flooding, suppressed at three copies | 0.57, 0.78, 0.77 | 25 to 26% |
| The same at four copies | 0.81, 0.75, 0.73 | 18 to 20% |
| One copy for each receiver, with perfect turns and free, instant resends | 0.71, 0.81, 0.77 | 25 to 26% |

The point-to-point protocol has no rate that passes. With 100 servers and 0.27 messages/s its median was 1,906 s, 44% of its
frames were lost, and text was 1.7% of the bits: each station keeps a session with every other, and the handshakes and
tree records collide. It is given its sender's address for free. It was measured before the link layer learned to back off after
collisions.

The first flooding baseline was too weak to be fair. Only receivers repeated a message, so a frame that nobody received was
never repaired, and over 1% of the pairs stayed undelivered at nearly any rate. Tuned on seed 1:

| Longest delay of a repeat | Sender repeats too | Capacity at 2, 3 and 4 copies |
|---|---|---|
| 60 s | No | 0, 0.05, 0 |
| 15 s | Yes | 0.09, 0.22, 0.31 |
| 30 s | Yes | 0.11, 0.37, 0.35 |
| 60 s | Yes | 0.17, 0.65, 0.71 |
| 100 s | Yes | 0.44, 0.68, 0.74 |
| 150 s | Yes | not run, 0.40, 0.32 |

A short delay was expected to do best under a latency limit. It does worst: with up to 5.6 s of latency, stations repeat
before they have heard each other, and the repeats collide. The baseline uses 100 s.

## Floors with loss

The old floor sends each message alone on its fastest path, with mean latency and no loss. Two more add preambles, jitter,
loss and fades on the same paths. One repeats a lost frame at once, which is the limit of parity; the other repeats it a
round trip later, which is the limit of acknowledgements. The p99 in seconds on seeds 31, 32 and 33:

| Scenario | Without loss | Ideal parity | Ideal resends |
|---|---|---|---|
| `peak` | 18.5, 17.7, 19.9 | 19.1, 18.3, 20.5 | 21.9, 21.3, 23.1 |
| `nets` | 12.5, 12.2, 11.4 | 19.2, 20.5, 18.8 | 21.8, 22.7, 20.7 |

So loss explains only 1 to 4 s of the distance between `peak` and its floor. On nets the fades add more. None of these floors
has the wait for a turn or for an origin's earlier messages, and a protocol that sent down several paths at once could beat them.
