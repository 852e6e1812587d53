# Faults and losses on nets

All figures are seconds from the simulator. *Before* is release 0.3.0. The presets have 300 servers and seed 501, one run each.
The *cases* are small scenarios with one mechanism each, and give one server's p99 on traffic seeds 501 to 503, or 1 to 3 before.

## The problem

A feeder's restart of 30 s delayed its stations by up to half an hour. A new stream announced every log and started after the last stored message,
so each child requested every log. Without faults, each lost frame cost a whole cycle, since only the link that had lost it could repair it.

| Preset | Figure | Before | After | Target |
|---|---|---|---|---|
| `nets` | p50; p99; worst server | 37; 135; 287 | 34; 124; 338 | 25; 80; 250 |
| `nets-rejoin` | Longest catch-up; bystander p99 | 2,837; 198 | 2,510; 168 | 1,000; 110 |
| `nets-relay-death` | Bystanders' worst window | 255 | 223 | 200 |
| `nets-chaos` | Bystander p99; worst bystander; refused | 1,600; 5,272; 225 | 895; 1,666; 0 | 240; 900; 0 |
| `mixed-faults` | Bystander p99; worst bystander; worst window | 127; 2,021; 463 | 94; 842; 149 | |

These runs, and the cases without a relay, precede the last two changes of slot sizes and the end-to-end acknowledgements. `mixed-faults` includes the gains on links. The worst server of `nets` is a trade-off that
is not understood: on three tuning seeds of one region it was 212 against 221 before. A busy net is now keyed for 96% of the time, where it was 80%.

| Case | Limit | Before | After |
|---|---|---|---|
| A second parent's slot | 277 | 394 to 694, with refusals | 290 to 298, none refused. These seeds first showed refusals, so they count as tuning seeds here |
| The parent restarts | 161 | 838 to 1,014 | 177 to 205 |
| The same with a second parent | 306 | 1,462 to 1,818 | 303 to 349 |
| The parent is off for 240 s, and most stations do not hear the standby | 300 | 640 to 838 | 436, 846, 829 |
| Six of twelve relays die | 200 | 1,648 to 1,723 | 296 to 419 |
| The parent does not hear a child | 200 | 1,830 to 2,686 | 109 to 130 |
| A neighbour refills its disk | 30 | 902 to 1,010 | 33 to 45 |
| A station restarts among 440 unrelated logs | 63 | 273 to 617 | 55 to 67 |

## Resuming

The invariant is that a child knows the length of each log up to where its parent's stream starts. These ways to establish it were considered:

| Design | Why not |
|---|---|
| A cursor in the parent's order of arrival | It means nothing to another parent |
| Replay by time | No proof: the old parent may have lacked an old message |
| A digest of each log's last message for the child's rooms | The parent may not have those messages, and would scan every log for each child |
| An invertible Bloom filter | About 250 bits for each differing log, where a name takes 58 |
| **A stored frontier with a logical clock, and a digest** | Chosen. Differences are nearly always the most recent changes, and the digest catches the rest |

With requests kept by station, it alone took the restart from 838 to 588, the failover from 640 to 476, the refill from 902 to 41 and the unrelated logs from 273 to 111 (seed 1, against the best earlier seed).
The stored term, the quicker change of parent, peer repair and further bursts together then gave 199, 319, 41 and 134. They were not measured apart.

What failed on the way:

- Treating every old message as backlog hid a relay's overload from admission, and messages were two hours late. One that has just arrived live is never backlog.
- A pushed backlog left the children unaware of what waited, so they claimed to be up to date. An empty answer now tells them the length.
- Five unanswered turns happen by chance about once in an hour on a region's nets, and the needless relay then cost 600 s. Forwarded turns now count half.
- Peer parity makes every station transmit in every cycle, so the old limit of 20 turns without a reply ended healthy sessions. It now counts only turns that asked for one.
- Further bursts bypassed the rule that the burst yields to a relay. They are left out while it does.
- Margins in 20 slots, and a relay's slot for 1.2 cycles, left the burst too short, and up to 395 sends were refused. Long cycles now get no margin, and a parent asks for 0.9 cycles.
- Optional records went before all requested answers, and a standing queue of them held one origin for 50 minutes. They now take turns.
- Squeezing the other slots in favour of a relay made an overloaded tree of relays three hours late, and was removed.

Two terms that met only at stations without plans never merged, in 0.3.0 too (a chain of five, 1 of 60 seeds). Any station now invites one of a lower term.

## Repair and turns

The p99 between two camps of one region of `nets`, as the mean of seeds 1 to 3. Differences under 10 s are noise.

| Design | p99 | Toward a gateway | From one |
|---|---|---|---|
| Before | 165 | 109 | 107 |
| Peer parity, forwarding and further bursts | 139 | 111 | 75 |
| The same without further bursts | 145 | 104 | 83 |
| With two standard deviations in each slot's demand | 129 | 91 | 73 |
| That without forwarding | 146 | 114 | 70 |
| Frames of 1,200 bits, without the deviations | 143 | 111 | 74 |
| Base slots of 350 or 800 bits, without the deviations | 206; 131 | 162; 95 | 127; 75 |

The code is still binary. A larger field would save five symbols a repair, and shorter positions about 0.6% of the airtime, so neither was built.

One camp on each net of that region was off for 10 minutes:

| Design | Catch-up on 1,200 / 600 / 300 / 100 bps | Others' p99 |
|---|---|---|
| Before | 1,582 / 1,456 / 1,589 / 1,711 | 223 |
| Peer repair | 1,852 / 1,556 / 1,498 / 1,654 | 189 |
| With the catch-up stream, and less parity in advance | 1,416 / 1,247 / 1,298 / 1,133 | 173 |
| 30 s of catch-up a cycle in place of 18 | 1,194 / 1,046 / 1,285 / 1,193 | 192 |
| That, with little spare parity and more trust in the peers', which is kept in a similar form | 1,113 / 952 / 1,199 / 1,047 | 173 |
| 30 s, and every third frame for catch-up | 1,090 / 991 / 1,106 / 996 | 223 |

## What stands in the way

- **The cycle.** At 1,200 bps the 11 slots take 15 s, 0.6 s of each for the preamble. Live data is 375 bit/s, and its repair was 44% more while a camp caught up. A cycle then lasts 38 s, and a camp waits
  half of it for its slot. Every station still has one slot a cycle. Slots whose frequency follows the traffic, and plans that are announced a group ahead, are untried.
- **Capacity after an outage.** That net delivered 527 bit/s in all, so a backlog drains at 150 to 220. After a partition of 10 minutes all stations of a net lag for about 1,000 s,
  which with the refilled disks is most of the tail of `nets-chaos`. No limit has been computed for that preset.
- **A weaker standby.** It waits four timeouts, starts a term just as the old feeder returns, and is then replaced. The two terms cost hidden stations 500 s of joins. That is the failover above.
- **A silent relay** is noticed only after three beacon intervals and five turns.

## Open, and next

[net-turns.md](net-turns.md) continues this list.

- Headers, closed ends and each 128 filtered numbers of every log still reach every net, though behind all other traffic. Only a scope for nets removes that.
- Each joining child still empties the stream's tables of logs and users.
- A child that holds a dead origin's messages which are in no frontier tells its parent only in an audit, after five to ten minutes.
- About 1 in 200 `--nets` fuzz seeds reports a cut too late, as before.
- None of this has run on real modems, and `thicket plan` still models one burst a cycle.

First shorten the takeover by a weaker standby, and let a returning feeder listen before it replaces one. Then give slots by traffic, and carry the report of an unheard
station in the forwarded frame, so that a one-way cut needs no second parent.
