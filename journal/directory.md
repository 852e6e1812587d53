# The directory: authority, privacy and cost

It replaces the design in [rooms.md](rooms.md). [docs/manual/rooms.md](../docs/manual/rooms.md) describes the result.

## State

Versioned declarations needed the order of a server's own logs, which a lost disk destroys, and so a restore could undo a leave.
Marks need no order: a removal adds a random tag, and an invitation cancels only the tags that its author knows. The price is
that a leave which returns from a lost disk overrides a later join.

## Encryption in 72 bits

| Part | Choice |
|---|---|
| Nonce | The message's ID, which costs nothing |
| Tag | 64 bits, as on the links. Padding to bytes adds up to 8 |
| Room and key | An 8-bit selector instead of the room's code. The receiver tries the keys that match |
| Author | Associated data, found by trying the origin's users in the room |

Keys are wrapped under the roster's static keys, so that a server with an empty disk recovers them from the logs. That rules out forward secrecy.
Holding a log until a missing key arrives was rejected, since one lost grant would stop all of an origin's rooms.

## Small rooms

An interest already lists the servers of a subtree, so a message that names its recipients needs no other state. Messages still
climb to the root. Stopping at the common ancestor would save bytes and no latency, and would lose the copy that survives a disk loss.

The slow deliveries are a room's first messages, which wait for their grant: about 300 bytes for 9 servers, or 24 s on each 100 bps hop. The fair queue also
put a grant that long behind 100 s of newer messages. Bit-packing the members and queueing records by age changed the
`small_rooms` p99 of `new-rooms`, seeds 9101 to 9103, from 99.6, 73.7 and 132.6 s to 97.9, 66.8 and 90.9 s, together with
other changes to the trees. The wrapped keys, 16 bytes for each server, are now over half of a grant.

On the fresh seeds 9201 to 9203 it was 120.9, 66.4 and 79.4 s, and the bystanders' p99 55.1, 48.6 and 45.2 s. With the same
rooms configured, seed 9201 gave 40.0 and 40.3 s, so grants and joins are what is left to shrink.

## What the fuzzer and the audit found

Each is a record that was addressed from an outdated view of the room.

- A server that seemed to have left, and returned through its own restored disk, never got what was sent meanwhile.
- A restored server invited another one, and then recovered a leave that the new server was never sent.
- A text whose origin had not heard of an invitation never reached the invitee. The inviter now passes it on.
- The same happened in a small open room, which has no inviter. Its servers now stay subscribed, which costs state at relays.

The fuzzer at first never replaced a server's key. Once it did so for stopped servers, 18 of 600 seeds failed:

- A grant was unreadable once its *origin* had a new key. The roster now keeps replaced keys. A room key that only such a key unwraps is never
  used for sending, since the thief of that key could have chosen it.
- A server that had left a room could not find the key of its own grant, and so ignored key requests.
- A server that lost its disk and its key could not read its own removal, and was refused the key because it was removed. It now gets
  its exits under a key that decrypts nothing else. The first version answered a pending record at each retry, and its own answer caused the next retry.
- In a room of one server nobody else knows of a leave. If such records are unreadable after a restore, the users are suspended.

The checker gained three exemptions, which apply only in runs with a new key: a former member need not get old text, text may be
marked as history, and a room of which no server has the description is destroyed. I first took the last case for a key request that had
overtaken its sender's invitation. That was wrong for this seed, but possible, so such a request now stays pending.

### Rare interleavings

`sim fuzz --rooms` failed 14 of the 25,000 seeds from 7,000,000, and one more never ended. Its links deliver a record within seconds, so few changes are concurrent.
`directory/tests/concurrency.rs` therefore runs the directories alone, with arbitrary delays, at 20 ms a seed instead of 200.

| Failure | Cause | Fix |
|---|---|---|
| A removed user read a text, came back, or states differed | In a signed room without a named administrator, two members removed each other. Each refused the other's record, since its origin was no longer a member | A change that leaves or finds no administrator marks the room's servers as administering. Trusting every former member was rejected: a stolen server could empty the room |
| The same leak until a promotion arrived | A text overtook its origin's removal, which waited for authority | At the removed user's server the text waits too |
| Endless records | An exit notice has no description, so its receiver requested the key, and got another notice | An exit notice is not pending |
| A wiped server lacked messages | Its own subscription record returned before the description, and the need for history was forgotten with the subscription | The flag outlasts the subscription |
| States differed | A digest went only to the next server, and two servers can disagree on the ring | A server answers a whole state that lacks its marks with its own digest |
| A user who had left read a text | Their server could not read its own leave after losing its key, or was rolled back together with its only neighbour | Each origin repeats a leave to its server before its next message. A new key for each leave would cost a grant from every origin to every server |
| Out of order, 7 seeds | A lost header was passed as soon as any log waited for it, even one from the same lost disk | It waits for the origin's other logs. Giving recovered messages no position in the checker would also have passed, and left whole logs marked as recovered |
| A server caught up for ever | The only record that named a log with a lost header filled a gap, so no log waited for it | Being named is enough |
| A re-keyed server lacked a key | Its request was dropped when a removal overtook the answer | The answer waits for the next invitation |
| A false gap, 2 seeds | The search followed a tree that was broken or slow | After 60 s an origin queries every neighbour. Doing so at once could fetch a whole history over a 100 bps link |

Further campaigns found some of these. Shortly before a7d3a00, the 70,000 unseen seeds from 7,400,000 passed, and so did 30,000 of the directory test. With the added state,
20,000 invite-only rooms take 29.5, 9.7 and 28.5 MB in one run of the benchmark below.

Three checks asked for the impossible, and were narrowed. A signed room can apply an administrator's withdrawal only after the appointment, which another origin sends. It cannot apply
a removal at all once every copy of that appointment is destroyed. And nobody can apply a leave whose recipients have all lost their keys.

Two first attempts were wrong. A lost header that registered as another log's waiter looked like that log's successor. And a query outside the tree revived that neighbour's stale
`Located`, so that no gap was ever declared.

A server that left a large room just as another of its users was invited missed the invitation until the next comparison, and the messages for good. Staying subscribed
until every origin knows of the leave would never end in a room with a silent server. A fetch at every return would bring months of messages instead of the last 100.
It now fetches only if the record that brings it back still took it for a subscriber.

## 20,000 rooms

`cargo bench --bench many_rooms -- --access KIND` runs three real servers in a chain, on a loaded machine. The two outer ones are in
every private room, which is far more than a federation of 20,000 rooms asks of one server. CPU time is the creator's.

| Kind | Private memory of creator, relay and other end | CPU ms for each room, up to 4,000 and up to 20,000 |
|---|---|---|
| Direct | 29.3, 9.7 and 28.7 MB | 2.4 and 2.6 |
| Invite-only | 31.1, 10.3 and 29.1 MB | 1.9 and 2.9, before the change to grants below |
| Open | 27.3, 23.9 and 24.3 MB | 3.8 and 3.3 |

A grant used to be tried against every key with its hint before it was unwrapped. Open rooms first took 288 MB and 9.8 ms at 2,000 rooms, and
656 MB and 29 ms at 4,000, because the creator subscribed to each. Every origin knows the creator and names it as a recipient, so it no longer does. A server
that *joins* thousands of open rooms still subscribes to each; that is unmeasured, and probably as costly.

## Scheduling does not speed up first messages

In the simulator, on `new-rooms` seed 23, a room's first message had a p99 of 140 s (213 s with 9 servers) and later ones 58 s. The grant for 9 servers has about 250 bytes, half of them
wrapped keys, and takes two frames. Each cell is the p99 of `small_rooms` and of the bystanders, in seconds.

| Change | Seed 21 | Seed 22 | Seed 23 | Seed 24 |
|---|---|---|---|---|
| None | 77, 56 | 69, 44 | 93, 46 | 95, 53 |
| Grants 30 s ahead in the queue, and their fragments in every frame | 81, 65 | 70, 49 | 93, 49 | 91, 58 |
| That, and private text 20 s ahead | 71, 62 | 66, 52 | 86, 49 | 88, 58 |
| None, on a later commit | 73, 57 | | 96, 46 | 90, 49 |
| Text with recipients 20 s ahead | 76, 62 | | 84, 46 | 95, 49 |
| That, and grants queued as up to 900 bits instead of 400 | 79, 55 | | 96, 45 | 93, 47 |

Priority for grants costs the bystanders 3 to 9 s and gains nothing, and the rest is within the noise of about 5 s. None was kept. Each was an edit of one or two lines in
`replication`, and is not in the history. The bottleneck is the grant's own airtime on 100 bps hops. Deriving one recipient's key and omitting the fields that the
envelope implies would save an estimated 12% of it; I did not build that.
