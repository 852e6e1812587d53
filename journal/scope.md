# Scoped logs

Every figure is from the simulator, and is one run. [The protocol's page](../docs/protocol/scope.md) has the design as built.

## The problem

After [the lists](subscriptions.md), each start of any server still cost every link about 130 bits: a quarter to a third of the control bits after a power loss. Leaving strangers' logs out raises one question: who tells a
subtree of a stranger's old message for it, such as an invitation that was sent while it was off? No relay can. One has stored only the rooms of its subtree at the time, and a new root does not fetch history.

## The options

Only the last was built, so the others have estimates and no measurements.

| Option | Why not |
|---|---|
| Name every log, but strangers' at a few bps | An old invitation would wait for the whole list, about 3 hours on a 100 bps link among 2,500, while the status says "up to date" |
| Scope only toward leaves | A leaf that becomes a relay has no position in the other logs, and fetches their history |
| The origin lists its contacts in its interest | Soft state, which is gone while the origin is off |
| A growing set of destinations for each origin, replicated along the trees | It needs its own records, lists, storage, recovery and net items. One record for the federation room puts an origin in everybody's scope for ever. A first contact has to walk, or provably skip, 90 earlier logs |
| A second log for messages to strangers | The order across rooms would need stripes of unequal audiences |
| **An audience that is fixed for each log** | Built |

A fixed audience is part of the descriptor, so names, lists, lineage records, nets and the disk carry it without new state. A first contact is always at the start of a log.
The rule that only a log with at least its audience closes a log replaces both the inheritance of audiences and a comparison of settled logs: the last log for all stays announced, and costs nothing while it does not grow.

Its price is a new log for each widening, at most four in a run. A camp that writes for all in every run costs what it did before.

## What was wrong at first

| Guess | Finding | Change |
|---|---|---|
| An origin whose peers are over half of the federation should not scope | Among 1,000 that was half of all origins, and a leaf knew 514 logs instead of its 35 peers' | Every founding server scopes |
| The ranges of a `NameList` stay cheap | Sparse origins doubled their cost: 6.1 bps for half the logs, against 3.4 | The sender's room peers are indexed first |
| A relay may defer a name until it has a message for the child | A relay without a request never gets that message. After a blackout some servers waited 300 s | It defers only the logs that it receives |
| A deferred name's `Extent` can follow in the next review | It then came a batch later, and the relay passed 40 names on unpaced. One link took a minute for such runs | It follows the name at once. The gain was not measured |
| Scope pays from 400 servers on | See the trade-off below | 1,500, which is an estimate |
| Some neighbour requests every origin's log | A root whose children are all strangers had no requester, so it never offered its messages, and they stayed unsent (fuzz, `--nets`, seed 7) | Such a child counts as a requester. A parent on a net sends its own logs whatever their scope is (seed 613) |

The fuzzer scopes one seed in three, with rooms of at most 1, 3, 8 or 30 servers as the small ones. Its two invariants fire on a relay and on an origin with another limit, before any delivery fails.
About 2,000 scoped cases over all modes ran on successive builds. Besides the two seeds above, they had the open bugs below, and one net frame that exceeded its MTU.
The check of the healthy path already excused a log that is not its origin's first, and now counts a widened log among those.

## Results

The runs of this section had scopes from 400 servers on, at commit 3eb51f11 or just before it, and *without* is the same build with none. Seed 1, unless stated.
The fault runs have one message/s for each 1,000 servers, and five leaves behind one 100 bps link each. **Those have only 34 room peers;** an ordinary camp has 200 to 400, and pays accordingly.

| 1,000 servers | Without | With |
|---|---|---|
| Logs that a leaf; the median server knows | 1,004; 1,004 | 34; 619 |
| A leaf's cold start: all its logs are named within, s | 900 | 300 |
| Servers that are still catching up after 600 s | 83 | 1 |
| Blackout of 30 s: p99 of the sends of the next 5 minutes, s | 121 | 128 |
| Control records in the 5 minutes after those, mean bps of a link's direction | 24.0 | 11.2 |
| Servers that are still catching up then | 585 | 70 |
| 44% of the servers stop and start within 30 minutes each: a leaf's control records, bps | Not run | 3.3 to 5.0, of which `Unreachable` is 3 to 4 |
| The simulator's memory in the blackout run, GB | 3.1 | 2.1 |

Among 2,500 servers (seed 501, no violation), the median server knows 620 logs, and a tenth know under 200 or over 1,747. A leaf has all its names 200 s after a common cold start. The bystanders' p99 is 35 s.

| A leaf among 2,500 | Its backlog | Complete after, s | Live messages take under 50 s from, s |
|---|---|---|---|
| Was cut off for 20 minutes | 66 messages | 239 | 100 |
| Restarted | 3 | 139 | 100 |
| Lost its disk | 68 | 254 | 200 |
| Started for the first time | 68 | 231 | 200 |

The last column has steps of 100 s. These are about [the figures among 1,000](subscriptions.md#a-leaf-among-1000-servers) without scopes.

A stranger's 90 restarts add under 500 bits to a leaf's rejoin or to its recovery from a lost disk (`scope.rs` of the simulation tests). A room peer's still cost [about 100 bits each](restarts.md).

### The trade-off

| 600 servers at full load, sends from 600 to 1,500 s | Without | With |
|---|---|---|
| Logs that the median server knows before the first send | 600 | 509 in `new-rooms`, 345 in `mixed` |
| `mixed`: bystanders' p99, s | 60.7 | 60.9 |
| `new-rooms`: bystanders' p99, s | 48.0 | **69.4** |
| Its p99 in each 5 minutes | 54, 49, 45 | 82, 79, 53 |

In `new-rooms` the busiest origins all invite strangers within minutes. Each new log holds their next messages for its name, request and header. The worst case that was traced had two widenings within seconds:
the short log between them was settled before it was named, and its header then crossed a full link as catch-up, two minutes late. A `Successor` now spans a change of audience, which was not measured again.
So scopes start at 1,500 servers, where the median server knows under half of the logs. The same burst will cost such a federation too.

## Headquarters

The worst server's p99 on `headquarters` seemed to have risen since 0.3.0. It has not, so the rule for stripes stays.

| Seeds 501, 502, 503 | p99, s | Worst server, s | Mean |
|---|---|---|---|
| 0.3.0 | 41.3, 41.9, 40.5 | 187, 268, 286 | 247 |
| 3eb51f11 and 51448d25 | 43.0, 43.8, 41.0 | 272, 277, 190 | 246 |

## Memory in open rooms

These are real processes. A server that joins 4,000 open rooms in two minutes reached 220 MB, and then waited for a message for over 100 s, when the run was ended. Each join sends a `Graft` in each tree, and each unacknowledged one keeps a copy of the subtree's rooms.
If further changes wait while 16 are unacknowledged, and then share one record, it needs 88 MB, of which 74 are there from the start, and the message arrives at once. That change is [now applied](full-links.md#memory).

## Open bugs

- **The list of unreachable servers goes stale behind a starved link** (fuzz seeds 805 and 50050 at 3eb51f11; 1495 at 51448d25 was not traced). In the first, a relay's `Graft` records waited 1,500 to 1,900 s for its allowance, so the root took a dead server for a member of that subtree.
  The relay itself was sent no report for an hour. In the second, the root lost its disk twice, and the side beyond one of its metered links got no report. Reports go only to links that are not silent, and a paced link nearly always is.
  Merged grafts shorten the first queue. The fix is for a tree to leave such a link, or for the list to carry its age.
- **A holder outside the origin's scope that loses its disk without noticing** counts for up to 6 hours, until its next check. Fuzz seed 1522 with `--nets` showed it at 51448d25, before simulated nodes sent notices of their disk losses.

A founding camp that was added to a room also lacked the history in strangers' scoped logs. Following those like a room peer was rejected, since old messages would be shown as new or as recovered. It now backfills whole logs, newest first
and for as long as they grow (`log/stranger_history.rs`), so no text comes without its withdrawal.

## What stands in the way

| Cost | Measurement | Next step |
|---|---|---|
| The threshold of 1,500 is an estimate | [3,000 servers](full-links.md) have run only with scopes | `new-rooms` with 2,000, with and without |
| `Unreachable` reaches every link | 3 to 4 bps among 1,000, so about 9 among 2,500 by proportion | Send strangers' changes to a thin link every 5 minutes, in the denser code of a long list |
| Restarted camps go on reporting that they catch up while others restart | 408 of 440 at the end of the nightly run | Not traced. `StartRecovery` counts each new log as activity |
| A relay names to its parent every log that it has ever relayed in this run | The median server knows 620 logs among 2,500, where about 390 are room peers by the roster | It forgets them only at a start |
| Each use of an open room, and each lost disk, leaves a log for all | By design | Records for the federation room in logs of their own |
| Delay levels, surveys and searches still reach all servers, and a detour ends at a node that does not know its log | Not measured | The same scope; a full ID in a detour |
