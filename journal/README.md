# Journal

One file for each design decision: the problem, what was tried with its numbers, and what failed. Current figures are in
[docs/performance.md](../docs/performance.md). [bugs/](bugs/README.md) has one file for each bug.

## Trees and catch-up

| Entry | Subject |
|---|---|
| [prior-art.md](prior-art.md) | What comes from Plumtree and Thicket, and the designs that were rejected |
| [tree-balance.md](tree-balance.md) | Parent choice, the number of trees, and the cost of a move |
| [layout.md](layout.md) | Roots and trees planned from the map, capacity, and the cold start of 1,000 servers |
| [capacity.md](capacity.md) | Header bits behind a queue, feedback from queues, and the number of trees |
| [full-links.md](full-links.md) | Why links stay full among 3,000 servers; age and memory |
| [fades.md](fades.md) | Silent links in the trees, stalls, and why there is no second supplier |
| [announcements.md](announcements.md) | Lazy announcements, pulls, destinations and detours around short fades |
| [fade-tails.md](fade-tails.md) | Why fading links stay slower than their model, standing watches, and what failed on flapping links and deaths |
| [link-targets.md](link-targets.md) | The attempts and obstacles of each target for fades, deaths and capacity; trees by room; why standing watches are deleted |
| [spreading.md](spreading.md) | An origin that sends most of the traffic |
| [completeness.md](completeness.md) | The rules that subscriptions, announcements and durability share |
| [durability.md](durability.md) | Acknowledged copies instead of estimates, and how a holder proves that its disk is intact |
| [freshness.md](freshness.md) | The time as of which a server is up to date, and the design that would replace the warnings |
| [recovery-state.md](recovery-state.md) | The rules of a rollback in the core, where the fuzzer reaches them |
| [catch-up.md](catch-up.md) | Returning after a cut |
| [contacts.md](contacts.md) | Short contacts, urgent catch-up, and carrying messages for a camp that is away |
| [repair.md](repair.md) | Relay death, the first minutes of a rejoin, and frames in flight at a disk loss |
| [restarts.md](restarts.md) | The order of an origin's logs, what a start costs, and resuming the trees |
| [relay-restarts.md](relay-restarts.md) | Full links after a power loss, failed attempts at a faster repair, and metered backups |
| [gaps.md](gaps.md) | When a message counts as lost |
| [admission.md](admission.md) | How distant congestion becomes `busy` |
| [hints.md](hints.md) | Presence and typing in spare airtime |

## Links, nets and text

| Entry | Subject |
|---|---|
| [wire-8.md](wire-8.md) | The type numbers of wire version 8, and the keys of stored state |
| [loss-recovery.md](loss-recovery.md) | Parity, failure detection and rate estimation |
| [item-coding.md](item-coding.md) | Every bit of a full link, and the adaptive code for item headers |
| [link-conditions.md](link-conditions.md) | Fades, bit errors, wrong rates, collisions, overlapping rate controls and allowances |
| [fast-links.md](fast-links.md) | Urgent messages behind a backlog, a hub's restart, better links, swinging rates and exchanged devices |
| [bundles.md](bundles.md) | Messages in a sealed file, and what a courier has to know |
| [radio.md](radio.md) | Half-duplex radios and their physical limit |
| [connected-modems.md](connected-modems.md) | On-demand links, and when a modem dials and hangs up |
| [modem-profiles.md](modem-profiles.md) | The timing of real modems, and nets on them |
| [sbd.md](sbd.md) | Iridium SBD: a link on which every message is billed |
| [radio-nets.md](radio-nets.md) | Turns, repair, takeover, hidden stations and catch-up on a shared frequency |
| [net-faults.md](net-faults.md) | Resuming a net after a fault, repair among stations, further bursts and the catch-up stream |
| [net-turns.md](net-turns.md) | Plans a cycle ahead, the sizes of turns, and what filled slow nets |
| [net-catch-up.md](net-catch-up.md) | Where the airtime of a catch-up goes, catalogs, and frames that carry two streams |
| [net-tails.md](net-tails.md) | What the slowest servers on nets waited for, a larger field, and the attempts at each target |
| [net-load.md](net-load.md) | A takeover that grants delayed, and the attempts at light and heavy load |
| [adaptive-modes.md](adaptive-modes.md) | The choice of a net's modem mode from probes and votes |
| [net-baselines.md](net-baselines.md) | The model of a net, flooding and links on it, and the floors with loss |
| [text-model.md](text-model.md) | Context mixing, a neural model and their mix; distillation for 25 languages |

## Rooms and clients

| Entry | Subject |
|---|---|
| [rooms.md](rooms.md) | Run-time rooms, delivery status and the client service |
| [directory.md](directory.md) | Administrators, encryption and small rooms |
| [room-history.md](room-history.md) | Spans, and messages on request: what an invited or returning server is sent |
| [signed-rooms.md](signed-rooms.md) | Signatures, authority, and replaced keys |
| [user-lists.md](user-lists.md) | Picking a person from another camp's list |
| [relations.md](relations.md) | Replies, corrections and withdrawals: naming the target, and erasing text from a log |
| [acknowledgements.md](acknowledgements.md) | 200 acknowledgements a minute, merged at the roots |
| [causal-order.md](causal-order.md) | A room's order in about three bits a message |
| [search.md](search.md) | A scan of packed text instead of an inverted index; text in CSV |
| [accounts.md](accounts.md) | Importing staff, devices, and passwords after a restore |
| [survey.md](survey.md) | The view of all camps, and its cost |
| [alerts.md](alerts.md) | Waking a phone through ntfy: topics, stored alerts, refills and their speed |
| [files.md](files.md) | Photos and files on request: the codec, routing to the nearest holder, and keeping chunks from delaying text |
| [forms.md](forms.md) | Definitions, compact encrypted answers, their replacement, and totals without a derived table |
| [clients.md](clients.md) | Previews, unread messages, tabs, and what people are told about reachability and delay |

## Storage and operation

| Entry | Subject |
|---|---|
| [storage.md](storage.md) | SQLite, retention and roster changes |
| [disk-writes.md](disk-writes.md) | The compact write-ahead log |
| [operations.md](operations.md) | Damage, restores, roster conflicts and peers behind NAT |
| [planner.md](planner.md) | The verdict, the upgrades and the byte estimates of `thicket plan`; following only urgent messages |

## Measuring and testing

| Entry | Subject |
|---|---|
| [baseline.md](baseline.md) | The commit that later versions are measured against |
| [alternatives.md](alternatives.md) | Full mesh, flooding and Plumtree on the same links |
| [changes-over-the-air.md](changes-over-the-air.md) | Links and stations that change without a restart, and mistakes that undo themselves |
| [real-processes.md](real-processes.md) | The emulator, the cluster and several hosts |
| [release-results.md](release-results.md) | Release 0.4.0 against earlier versions, and what breaks first |
| [scale.md](scale.md) | Growth to 3,000 servers, and a simulated week |
| [subscriptions.md](subscriptions.md) | What a move, a rejoin and an absence cost |
| [scope.md](scope.md) | How a camp avoids following the logs of the whole federation |
| [scale-results.md](scale-results.md) | What a camp pays among 3,000 and 5,000 servers, and every attempt on each figure |
| [empty-logs.md](empty-logs.md) | A lost disk after 90 restarts of every camp |
| [simulator-speed.md](simulator-speed.md) | The CPU time of a simulated hour, and of a server |
| [wire-8-combined.md](wire-8-combined.md) | The first changes of wire version 8 together, against 0.3.0 |
| [time-at-full-size.md](time-at-full-size.md) | Where the time goes with 2,500 servers and several faults at once |
| [parallel-simulator.md](parallel-simulator.md) | The simulator on all cores, with the same bytes for any thread count |
| [fault-testing.md](fault-testing.md) | The bugs that fuzzing found |
| [intermittent-failures.md](intermittent-failures.md) | A suite that hung, and a browser that crashed |
| [audit.md](audit.md) | The independent audit of the promises |
| [design-review.md](design-review.md) | The independent review of the code |
