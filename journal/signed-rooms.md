# Signed rooms

A stolen server could write in any camp's name. [docs/manual/rooms.md](../docs/manual/rooms.md#signed-rooms) describes the result. Only the chosen option of each table was built.

## The signature

| Option | Bytes | Verdict |
|---|---|---|
| Ed25519 under the X25519 key, as in XEdDSA | 64 | Chosen. The roster, the key files and the updates stay as they are, and a lost disk loses nothing |
| Ed25519 under a second key | 64 | Every camp of an existing federation would need a new key file and an update |
| BLS | 48 | The same, and a pairing library, to save a quarter |
| A MAC for each recipient | 8 each | Shorter only below 8 servers, and useless for history. Acknowledgements, which have one reader, use it |

On a real server the median send took 6.1 ms in a signed room and 5.5 ms in another. The `xeddsa` crate is not needed for the conversion, which is three lines over the `hazmat` interface of `ed25519-dalek`.

The signature is a field of the envelope and not the end of the payload, so clients and storage see the payload unchanged. An encrypted
message without one pays no bit for the option. The signature covers the ciphertext, since one over the plaintext would let a relay confirm a guess.
It also covers the room and the room key, because CCM does not commit to its key.

## Where "signed" is recorded

A flag in the room's description can be removed by the relay that passes the description on, and a message can arrive before it. So the flag is a
bit of the room's ID. A second bit says "encrypted", which closed an older hole: a relay that knew a private room's ID could plant
unencrypted text at a server before that server's invitation arrived.

A seeded room's flag is in the roster and cannot change, since a server would drop the messages of origins that had not yet heard of the change.

## Authority

A signature alone lets a stolen server make itself an administrator under its own name. Checking the author's *present* role makes the result depend on the order of arrival.
A receiver therefore asks whether the origin has *ever* had an administrator, and keeps the rest of a record pending until it has.

In a private room the servers pass each other's changes on, so that rule would stop them from converging. There it binds only servers that
are outside the room. Such a server could also have supplied the next key, so after an exclusion each server sends only with a key that it drew itself. That costs one grant for each sender.

The fuzzer found two errors in this. A removed server has an outdated view, and so rejected its own later invitation. And a user who
administered a room only because nobody was named left no record of that, so a server that recovered its disk refused that user's withdrawal.

Posting rights are not checked by receivers: a message that was sent before its origin knew of a restriction is due, and looks the same.

## Replaced keys

Rejecting a replaced key would lose the history at every server that recovers a disk, and the messages in flight. Accepting it lets its thief write.
Nothing trustworthy dates a message, so such a message is shown only as history.
