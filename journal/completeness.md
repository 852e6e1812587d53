# How a receiver learns that it lacks nothing

Three changes of wire version 8 touch this question: cheap subscriptions, lazy announcements, and acknowledged durability. Made separately,
each could turn another's harmless guess into a silent omission. So they were designed against the rules below. Each has an entry of its own.

## The rules

For each log a node has its *coverage*: the sequence numbers that it has stored, knows to be for rooms that it does not need, or has
passed as a gap. A message is shown when everything below it is covered. Every record belongs to one of four classes:

| Class | Records | May | May not |
|---|---|---|---|
| Fact | A message, a filtered range, `Skipped`, the destinations of skipped numbers, `Gap` | Extend coverage | Rest on the sender's guess of the receiver's rooms. It names rooms, or the interest that it was made for |
| Claim | `Want`, `Subscribe`, `Cancel`, `Prune`, a pull | Tell a supplier what to send | Extend anybody's coverage, or count as a copy |
| Hint | Names and their lists, announcements, `Have`, `Extent` | Cause a request | Extend coverage. An announcement is never needed for delivery |
| Acknowledgement | A neighbour's confirmation, a durability report | Lower `unsent_count` | Derive from coverage, digests or silence. Only messages on a named server's disk count |

1. Subscriptions are the only mechanism that guarantees delivery. Losing every announcement and pull costs time alone.
2. `Subscribe` only compresses a child's claims. Expanded, it means exactly a set of `Open` and `Want` records.
3. One state for each log and link decides whether a message may cross it, whichever record asked for it.
4. A fact from a spare link is about rooms, so it survives a move and can be passed on. One that was made for an interest holds only for that.
5. No new mechanism needs a name, stream or table entry for every log of the federation. A link will later know only the logs in its scope.
6. "Up to date" needs positive evidence. A missing warning is none.
7. A record that both links and nets need is defined once.

## Where the first drafts differed

| Draft | Objection | Result |
|---|---|---|
| One digest for each tree, of the last message in the child's rooms | It matches only where the parent already has coverage for those rooms, and a new parent never has | Positions are sent, in a few bits a log, and are omitted only where the parent can know them |
| An announcement raises the known end of its log | It has a short ID, which can resolve to the wrong log | It only allows a pull, and whatever could do harm has a check over the full IDs |
| Durability returns from the root along the message's path | With a detour, nodes on that path can lack a message that the root has | Each server on the way reads its own disk, and the origin keeps the names of its holders |
| A log's first message implies its request | A pulled message may already have crossed that link without a name | The implied request must consult the same state as any other |

## What scoped logs must keep

- An origin must learn that one of its holders has restarted or is unreachable, so its holders are in its scope.
- `Offer`, `Have` and `Fetch` must work for any log, and name it if needed.
- A node pulls only from logs that it knows. A detour through a node that has the log out of scope needs the full ID.
