# Planned roots, origins' weight, and the cold start

Simulator, 300 servers for an hour unless stated, tuning seeds, with raw bodies shortened to the coded length of 122 bits. A pair is the p99 and the
worst server's p99, in seconds.

## The problem

The weights of the local cost moved the p99 of `peak` by a second at most. An offline optimum of whole trees, given to the nodes for free, gained 4 to 6 s,
but was harmful when pinned: it refused thousands of sends at 9 messages/s, and made the death of a relay worse. So we looked for the parts of that gain that fix no path.

| Change | `peak`, seeds 1 and 2 | `uplink`, seeds 1 and 2 |
|---|---|---|
| Before | 38.0, 38.8 | 33.0, 33.7 |
| An origin weighs as much as its receivers in its own tree | 36.4, 37.8 | 32.8, 32.9 |
| And roots by greedy k-median, each origin on the tree of its nearest root | 34.3, 34.2 | 28.5, 29.6 |
| And a room's traffic divided among the trees by its members, with later changes | 33.3, - | |

That is the whole gain of the annealed layout, from a plan of a few hundred bytes that takes a fraction of a second. Parents from the map were therefore not built.

- The cost had counted only the receivers in a subtree. A leaf's own messages take the same path upward, and 90 servers wait for each. On radios this weight
  raised refusals on one seed from 55 to 370, since the fastest empty path is a loaded radio, so nodes with a radio do not use it.
- An origin cannot choose its nearest root itself: its first log is announced before the trees exist, and a later change names a new log on every link.
  A tree in the log's name would add 40 bits to each. The table in the roster costs no airtime, but is fixed at the founding.
- Roots nearer the origins than the centre, trees of up to 1.7 times the mean traffic, and a larger weight for origins each changed p99 by under 0.4 s.
- The layout first cost capacity: at 10 messages/s, 85/529, 120/1,570 and 138/749, against 70/280, 82/438 and 116/1,217 without it. A regional room's messages
  now use one or two trees, while the estimate spread them over 16.

## Capacity

At 10 messages/s, seeds 1 to 3. Each row differs from the third.

| Variant | p99 and worst server |
|---|---|
| Before all changes | 82/252, 72/755, 131/499 |
| Layout | 85/529, 120/1,570, 138/749 |
| Layout, traffic by members, and queues as stalls (kept) | 65/323, 94/507, 105/699 |
| Traffic divided evenly | 82/431, 88/665, 108/622 |
| No layout | 70/353, 76/321, 124/1,847 |
| Origins spread over several near roots | 70/445, 81/541, 119/1,178 |
| Upstream price x 2 | 71/389, 98/616, 130/1,470 |
| Usable share 0.68 instead of 0.77 | 64/321, 82/840, 109/929 |
| Moves need a gain of 10% instead of 18% | 70/318, 85/500, 150/584 |

At 9.5 messages/s, with later changes to replication:

| Variant | p99 and worst server |
|---|---|
| Kept | 57/205, 69/246, 79/220 |
| No queues as stalls | 66/196, 82/288, 91/390 |
| 32 trees, with 50% more moves; `peak` gains 0.8 s | 54/240, 54/262, 64/255 |

So each change gains a few percent at most for the worst server, which sets the capacity. It is in a group of camps whose links are all of 100 to 300 bps and
all full. One of them carried 194 bits for each message of 150, of which frames and control records took about half each, and it received a fifth more messages than its own
rooms have, to relay them. The bound of 14 messages/s has none of that. Queues as stalls made `overload` worse, 400 against 314 s, so they fade out as servers report
delays. On shared modems they raised the worst server of `any-to-any` to 265 s, so they apply only to dedicated links.

## The cold start of 1,000 servers

A name and a header cost about 82 bits for each log, which is 1,000 s on a 100 bps link. Messages waited behind them, since records go first. A parent now holds
back the names of logs that have nothing for the child while the link has a backlog. With 10 minutes of traffic, the worst server's p99 on seeds 1 and 2 fell
from 750 and 622 s to 236 and 404 s. Waiting 150 s for planned roots instead of 60 s changed nothing.

Over a whole hour with coded text, the worst server on seeds 11 to 13 still had 1,615, 315 and 702 s. The slowest deliveries then wait on full links of 100 to 300 bps.
With 1,100 s of traffic on those seeds:

| Variant | p99 and worst server |
|---|---|
| All changes | 40/483, 40/406, 52/372 |
| No layout | 46/501, 45/271, 54/540 |
| Names never wait | 42/593, 40/540, 45/595 |
| No queues as stalls | 40/397, 40/160, 44/387 |

Names used to wait in the order of their logs. A thin camp shares large rooms with well under all origins, so those now go first, and only 8 names are in flight once there is traffic.
With 700 s of traffic and 32 trees on seeds 22 and 23, that took the worst server from 319 and 345 s to 114 and 318 s, and the mean of the ten worst from 208 to 140 s.

A trace of seed 23 showed what remains. The trees start from a guess of each room's traffic, and the busiest room has several times its guess. A few thin links are then overloaded twofold when the traffic begins, and each
move that corrects this costs requests for 62 logs. A guess 55% higher, estimates that adapt three times as fast, and no queues as stalls each left the worst server between 190 and 350 s.

## Roots with one link

Fuzz seed 3000594 never delivered. In a star whose links had small allowances, some planned roots were leaves. Each exhausted allowance changed a root, and the records of that change exhausted other
allowances. A server with one link is no longer a candidate. It was never a good root, since every message must cross its one link.

## Moves among 1,000 servers

The names were no longer the cause of the slowest deliveries. A tree of 62 logs moved onto an idle path with a 100 bps link, whose names, filtered ranges and history then took minutes, and
moved away again. One such link carried 103 useful messages and 233 needless ones or headers. Each cell is the worst server's p99 with 700 s of traffic and coded text, without hints.

| Variant | Seeds 21 to 23 | Seeds 24 to 26 |
|---|---|---|
| A move must save 18% | 282, 232, 430 | |
| Deferred names wait 300 s instead of 30 s | 451, 303, 342 | |
| That with 32 trees | 326, 115, 380 | |
| A move must save 32% | 190, 179, 328 | |
| That, with `Skipped` from one minute and [forwarded](repair.md#who-should-react-to-a-death) | 248, 191, 276 | |
| That, also for a relay's later requests | 184, 187, 156 | |
| 32%, weaker queue stalls, and 100 s between moves | 240, 441, 216 | |
| 32%, and the upstream price x 0.9 instead of 0.35 | 251, 171, 137 | |
| 45% | 118, 218, 212 | 204, 230, 186 |
| 45%, and the upstream price x 0.7 | | 162, 226, 156 |

Both figures now grow with the logs of a tree, to 45% and 0.875. With 300 servers they are unchanged.

## Cascades of moves

Over an hour, seed 302 still had a worst server of 2,131 s. The upstream price was the suspect. A log of each move and record showed ten camps behind links of 100 to 150 bps, which made hundreds of moves in ten minutes. The records of each move
built the queue that justified the next. There were four causes:

- **The cold start had not ended.** A log cost 48 bits for its name and about 30 for its header. A `Name` now stands for an empty header too.
- **A move fetched history.** Behind two relays, the first requested every skipped message again for the second. One link carried 50 needless messages beside 11 useful ones. Relays forward `Skipped` again; at 11 messages/s that now measured 141/308 against 140/298.
- **Trees left a queue together,** and all chose the same idle 100 bps link.
- **The guess was low.** One camp received 230 bps against a guess of 90; see [capacity.md](capacity.md#even-trees-and-a-higher-guess).

The worst server's p99 over an hour, before the adaptive header coder. Seeds 301 to 303 were used for tuning here.

| Variant | Seeds 31 to 34 | Seeds 301 to 303 | Mean p99 |
|---|---|---|---|
| 0d93f33 | 195, 250, 241, 219 | 126, 2,131, 186 | 40.3 |
| Headers in names, forwarded `Skipped`, even trees and the higher guess | 166, 176, 77, 271 | 85, 299, 102 | 39.6 |
| That, trees leave a queue one at a time, and a node moves once in 55 s | 142, 187, 107, 202 | 90, 331, 102 | 40.0 |
| The same, but a move must save 58% instead of waiting (kept) | 116, 145, 141, 96 | 80, 90, 98 | 40.8 |

With that coder, and 28 header bits in the estimate, the last row has 89 to 139 s, and 130 to 249 s without the higher guess.

Runs with 800 s of traffic rank these badly, since a cascade can start at any time. Their means over six seeds:

| Variant | Worst server |
|---|---|
| Headers in names and forwarded `Skipped` | 196 |
| That, and only the child sends names after a digest mismatch | 243 |
| The first row, the higher guess, and one tree at a time. Each later row changes this one | 159 |
| A move must save 58% | 152 |
| One move in 25 s; in 55 s | 145; 184 |
| No move fills a link above 90% | 170 |
| The upstream price x 1.5 instead of 0.875 | 230 |
| A link counts as full at 58% | 259 |
