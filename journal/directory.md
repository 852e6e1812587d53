# The directory: authority, privacy and cost

It replaces the design in [rooms.md](rooms.md). [docs/rooms.md](../docs/rooms.md) describes the result.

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
