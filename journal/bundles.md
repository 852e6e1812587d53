# Bundles and couriers

A 100 bps camp that was cut off for two days needs two more to catch up, while trucks pass daily. [The protocol page](../docs/protocol/bundles.md) has the format,
and [performance.md](../docs/performance.md#fast-links-and-hubs) the current figures.

## What a bundle is

| Option | Result |
|---|---|
| A recorded link session | Not built. Requests, names and filtered ranges all need round trips, and a first bundle has no earlier contact |
| A copy of the database | Not built. It would give a camp all rooms, and its importer would be a second ordering of messages |
| **Answers to a request for everything** | Chosen. Messages go through the links' `store_message` and `publish_message`, and ranges into the same coverage. Repetition, any order and a live link then need no code of their own |

The hard part is what an exporter may vouch for. It does not know the recipient's run-time rooms, and its own filtered ranges hold only for its subtree. So each range names the rooms for which it is true.
For stored messages that it leaves out, it lists their rooms instead, and the importer works out the rest. A camp that has joined a room unknown to the exporter therefore holds messages only if one of that room was skipped.

**Positions.** Without them every bundle would have the whole retention period. Each bundle ends with its exporter's positions, which the other side stores. They replace the acknowledgements from links, since only they reflect a disk loss during the cut.

**Requests that are already open.** A slow link that is catching up would go on sending what the stick has brought. So an import cancels and repeats the requests for the logs that it has changed. A net has no such record, and gets a new session with the parent. In the simulator, a 100 bps link then sends at most 20 further messages of a backlog of about 900. A `Cancel` does not withdraw a `Fetch`, though: if the camp is also fetching second copies, the link sends 135. A `Have` for what the last `Offer` has listed should end that.

**Verifying first.** The valid start of a damaged file could be imported safely. The server nevertheless verifies all of it while it copies the upload to a temporary file, so that an error means that nothing has changed, and a stranger can make it write only one block.

**Where the time goes.** One run of real processes with 86,400 messages, at a load average of 35 to 90, took 0.25 s to export, 5.2 s to verify and store, and 54 s in all until a client had read every message.
The camp used 138 CPU s on four cores and at most 151 MB, so the limit is [the decoding of text](fast-links.md#urgent-messages-behind-a-backlog) and not the bundle. The bundle with 100 replies had 2.6 kB, thanks to the positions.

## Couriers

[The bug](bugs/replication/courier-leaves-messages-held.md) was that a courier's ranges held only for itself.

| Option | Result |
|---|---|
| A courier fetches all rooms | Not built. It needs no coverage at all, but would pull the whole federation's traffic over its parent's links |
| **It lists its camps as absent for ever** | Chosen. That alone is not enough: a restart forgets coverage, and a camp that is not below the courier gets messages by a search, which carries no ranges. Hence the stored end for each log, and the `Vouched` record |

In the simulator (`couriers.rs`, one origin each way, links of 1 Mbit/s), the held message is shown 1 s after the contact begins if the camp is below the courier, and after 6 to 13 s if it has to search, with or without restarts.

A first version of that test passed without exercising any range: its origin was a carried camp, so the courier had all of its rooms anyway.

## What stands in the way

1. A courier carries no run-time rooms. It could subscribe to those in which its directory lists a carried camp, but each change would restart its coverage.
2. A search starts for one origin every 10 s, and moves 128 messages a step. The return trip with many origins is slow, and was not measured. A courier's camps could ask it directly.
3. `Vouched` reaches only a direct neighbour on a link, not the other camps of its region or a net.
4. A bundle counts as no acknowledgement, so a camp that only sticks reach never gets to 0 unsent messages. Positions with a disk token could serve as one.
5. A bundle whose exporter has a new key cannot carry the update that would authenticate it.
6. The simulator's fuzzer has neither bundles nor couriers, and no test combines them with stripes, scoped logs or expired text.
