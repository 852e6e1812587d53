# The turns of a busy net, and what fills a slow one

Times are seconds. *Before* is d10050fb. The presets are from the simulator. The *harness* is a throwaway program that runs the real `net` module on one
net with the presets' losses, fades, hidden pairs and message lengths. It has no logs or links, and takes 0.3 s for an hour where one region in the simulator takes 10 s.

## The problem

`nets` had a p99 of 130 against a target of 80. The worst servers of `mixed-faults` waited for hours on nets of 100 bps.

| Preset, 300 servers, seed 501 | Figure | Before | After | Target |
|---|---|---|---|---|
| `nets` | p50; p99; worst server | 35; 130; 415 | 30; 102; 339 | 25; 80; 250 |
| The same, seeds 502 and 503 | | | 26; 99; 249 and 26; 102; 283 | |
| `mixed` | p99; worst server | 58; 152 | 49; 144 | 45 |
| `mixed-faults` † | Bystander p99; worst bystander | 106; 924 | 85; 716 | 120; 600 |
| `nets-rejoin` † | Longest catch-up; bystander p99 | 2,510; 168 | 2,497; 150 | 1,000; 110 |
| `nets-relay-death` | Bystanders' worst window | 223 | 194 | 200 |
| `nets-chaos` | Bystander p99; worst bystander | 812; 4,846 | 724; 4,569 | 240; 900 |

*After* is f4e0e164, which includes other work on scope and durability. Rows marked † have these changes without that work. The presets' earlier figures are from the last runs before d10050fb. Nothing was refused.
The worst bystander of `nets-rejoin` is a returning camp on 100 bps, with 2,769 where 0.3.0 had 1,923.

Six real Dire Wolf stations with three hidden pairs showed all 820 deliveries while the busiest one was killed for 60 s: p50 21, p90 73, at most 213. That is one run of
`run_net.py --start-s 60 --idle-s 10 --chat-s 300 --kill-at-s 90 --downtime-s 60 --seed 501`.

## Where the airtime went

One region of `nets`, seed 1, before. The shares are percent, from a log of every frame.

| Net | Parent's data | Its parity | Its headers and preambles | Children's data, with forwarding | Their parity | Their headers and preambles |
|---|---|---|---|---|---|---|
| 1,200 bps, 12 stations | 27 | 17 | 14 | 5 | 10 | 26 |
| 300 bps, 6 stations | 27 | 18 | 21 | 3 | 11 | 19 |
| 150 bps, 4 stations | 28 | 17 | 18 | 0 | 11 | 20 |

Parity equals the data, although a station loses only a sixth of the frames. It pays for fades: after one of 15 s a station lacks 150 symbols, and each 10% less parity holds its later messages longer.
Of the header bits, the tag, the modem's overhead and the preamble are fixed. The rest is a tenth of the airtime at 1,200 bps.

## The changes, each alone

The harness at a load of 25.5% of the rate, with 16 seeds at 1,200 bps and 48 below. Each cell is the mean and the p99, toward the parent and then from it. Differences under 4% in a p99 are noise.

| Design | 1,200 bps | 300 bps | 100 bps |
|---|---|---|---|
| Before (12 and 36 seeds) | 25.4 / 72; 13.1 / 50 | 30.5 / 90; 17.2 / 62 | 52 / 156; 40 / 133 |
| All changes | 25.0 / 60; 9.5 / 42 | 26.7 / 78; 16.3 / 60 | 42 / 140; 30 / 109 |
| Without the plan of the next cycle in the last burst | 26.2 / 66; 9.0 / 41 | 26.9 / 84; 16.2 / 59 | The same |
| Without forwarding after a missing acknowledgement | 25.9 / 74; 9.4 / 40 | 27.3 / 84; 16.2 / 59 | The same |
| With a standby's slot in every cycle | 26.5 / 66; 9.2 / 41 | 29.2 / 85; 15.9 / 58 | 45 / 143; 32 / 111 |
| With live frames of 1,968 bits in place of 1,300 | 25.9 / 64; 10.1 / 42 | 27.1 / 85; 16.4 / 59 | 42 / 133; 33 / 121 |
| Without peer parity for the symbols after a peer's own loss | 25.0 / 63; 9.6 / 42 | 27.1 / 84; 16.4 / 61 | 42 / 141; 30 / 111 |

The sizes of bursts and slots give the rest. They come from a stochastic search over 23 constants, with 1,400 pairs of runs on fresh seeds, and were then rounded.
The search preferred longer slots to a shorter cycle, since a slot's spare bits are parity that costs no header.

These failed or gained nothing:

- A share of each frame for new data during a repair: 25.0 / 60; 9.5 / 42 with it, and 24.8 / 60; 9.6 / 42 without.
- No forwarding before the parent's next frame: 25.2 / 62. It stays for nets with one burst.
- A burst after every slot: the search moved from 1.3 slots a group back to 2.4.
- Planning ahead without a lower limit for the first burst made the way down 45% slower. The long first burst had been the parity.
- Skipping the standby on an almost idle net caused false takeovers in 2 of 36 runs. The cycle's length varied, so an orphan's old slot destroyed the only frame of a burst.

## What fills a slow net

Four regions of `mixed-faults --nodes 1000` kept their nets, and all other servers hung off a tree of fast links. The five worst servers were all camps of 100 bps that had
been off for 20 minutes, and needed 3,500 to 4,400 s to catch up. One such net carried, in kbit:

| Stream | Text | Names, headers and ends of logs | Lists of unreachable servers |
|---|---|---|---|
| To all children | 43 | 62 | 9 |
| Catch-up | 15 | 34 | |

Each restart anywhere cost each net about 250 bits. Those ranked last, but counted as demand, and so kept every cycle at its longest. A header also arrived before the end that it declares,
so children requested the old log, and the catch-up stream named it again. Now the ends go first, and origins without a message for the net get 2% of its rate.

With 400 servers, where logs have no [scope](../docs/protocol/scope.md), these items fell from 40% to 25% of the bits toward the children at 100 bps, and the worst servers are no longer on those nets.
Neither 1,000 nor 2,500 servers were run again.

## Catch-up

A catch-up filled the longest burst, which ended all further bursts. It now shares them, and has long frames. The harness, with a load of 29% and an endless backlog:

| Design, 1,200 bps | Backlog's share of the rate | Toward the parent | From it |
|---|---|---|---|
| Before | 0.19 | 48 / 156 | 30 / 106 |
| Shared bursts, 30 s of catch-up a cycle: kept | 0.20 | 51 / 152 | 16 / 76 |
| 20 s, with short frames | 0.16 | 42 / 120 | 15 / 72 |
| 45 s, with short frames | 0.22 | 64 / 190 | 15 / 86 |

At 100 bps, long frames raise that share from 0.17 to 0.22.

## A wrong status

A returning feeder was up to date without a closed camp's message if only one station held it. That station had no other child to send it to, so it was in no frontier.
A child now names the other stations' logs as soon as its digest matches. For a camp behind a station, the audit still does that after five to ten minutes.

## What stands in the way

- **The cycle.** Ten slots and four bursts have 12 s of preambles, guards and headers, and data and parity take two thirds of the time. That makes 37 s, of which a camp waits half. Less parity shortens the cycle and lengthens the tail.
- **Capacity in a catch-up.** A saturated net delivers half of its rate: frames are 78% payload, slots take a quarter of the time, and repair a fifth of the rest. With a live load of 30%, an outage of 600 s
  needs 900 s and the join. A longer cycle gains a tenth, and costs the others a quarter. The limit at 80% efficiency is 360 s.
- **Nets of 100 bps.** The worst server of `nets` is on one whose live data takes 32% of the rate. Headers take a third of a short frame there, so it is nearly full. Sessions and terms are as many as in 0.3.0.
  That does not explain why seed 501 had 287 then.
- **A weaker standby.** The failover case has 514 to 648 s on seeds 1 to 3, against a limit of 300. A wait of one timeout in place of 2.5 gave 510 to 843, since the cost is the two changes of parent.

## Open, and next

1. [net-catch-up.md](net-catch-up.md) continues with the cost of a returning child.
2. A joining child still empties the tables, and names are a tenth to a quarter of the text's bits. Lists of unreachable servers take a tenth of a stream at 100 bps, and could be sent as changes.
3. Two slots a cycle for the busiest stations are untried. By calculation they save 3 s of the mean toward the parent. Shorter positions would save 2% of the airtime.
4. The tail of `nets-chaos` and the dead relays are not traced, and capacity was not measured again. `thicket plan` still models one burst a cycle.
