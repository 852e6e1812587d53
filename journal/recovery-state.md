# One recovery state in the core

## The problem

Ten of the 36 methods of `Storage` did nothing by default, and only SQLite implemented them. The rules that tell a rollback from a replaced disk were SQL, and the server's follower task sent the notice of a disk loss
and ended the refill, once a second and in separate transactions. The recovery tests had a second copy of that task. So no fuzzed seed reached any of it, and a crash could repeat the notice.

## Options

| Option | Result |
|---|---|
| The simulator uses SQLite | Not built. A run has thousands of disks, and takes snapshots of them |
| The state becomes one value among the protocol's | Not built. A repair that loses a page of `state` would then lose what protects access, and each stored database would need a migration |
| A typed state that the store keeps in its existing tables | Chosen. `RecoveryState` has the rules, the engine drives them, and the store applies four events to its accounts and keys. A restore and a repair only enter a phase |

The state of a start that has yet to hear its neighbours is not stored, since every start has it.

## What failed

- **A copy of the whole state in the engine.** Its list of started logs grew by 10 bytes a start, which `heap_does_not_grow_with_the_starts_of_an_origin` found. Rare steps now read the list from the disk.
- **Notices in the memory store's timeline.** Eight tests count its entries after a disk loss. The store lists notices separately, and those tests are unchanged.

## The oracle

When a run has settled, each node has ended its refill. One that has lost no disk has revoked nothing and sent no notice. One whose lost message has returned has sent a notice, and has revoked access if its replacement disk was an image of a current one.

## What remains

- **Ranks.** `origin_ranks.rs` and `loss_ranks.rs` are still in the store, and the memory store raises no rank. They need about ten queries of the timeline, which could be a trait. A rank for each shown row would cost large simulations a gigabyte, so it should be optional.
- **`thicket restore`.** The simulator's `restore_node` is a disk image, so no seed reaches the expected logs or the queue of restored messages.
- **The directory** has three flags of its own: closed, carried over and refilling. They should become phases of this state, and `is_recovering_disk` should then read only that.
  That was not built. By reading, no rule would go: a new disk refills with open rooms, and an operator can open them during a refill, so the phases would be the same flags. They would also need a migration of released databases.
- No known issue has ended. Those of recovery need knowledge that a cut-off server lacks, or idempotency keys that outlive the disk.
