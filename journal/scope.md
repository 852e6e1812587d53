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
| Some neighbour requests every origin's log | A root whose children are all strangers had no requester, so it never offered its messages, and they stayed unsent (fuzz, `--nets`, seed 7) | Such a child counts as a requester. A parent on a net sends its own logs whatever their scope is (seed 613) |

The fuzzer scopes one seed in three, with rooms of at most 1, 3, 8 or 30 servers as the small ones. Its two invariants fire on a relay and on an origin with another limit, before any delivery fails.
The check of the healthy path already excused a log that is not its origin's first, and now counts a widened log among those.
