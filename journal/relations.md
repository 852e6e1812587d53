# Replies, corrections and withdrawals

A wrong casualty count stayed for ever, and a Matrix client's reply or edit was refused. The limit was one more bit on an ordinary message.
[acknowledgements.md](acknowledgements.md) covers the fourth kind of reference.

## Where the reference goes

| Option | Result |
|---|---|
| A flag in every message's header | One bit on all traffic, and the target would be visible to the relays of a private room. Not built |
| Extension kinds, with the target at the start of the payload | Chosen. Ordinary text grows by no bit, and encryption, signatures, nets, retention and fragments needed no new case. A reply pays about 16 bits for the long form of the header |

## Naming the target

The bit counts follow from the code; the first option was not built.

| Option | Bits | Result |
|---|---|---|
| Origin, distance in the room clock, and low bits of the sequence number | About 18 | Only a server that has the target can turn it into an ID, so a reply to a late message has no `event_id` for Matrix. Messages of release 0.1.0 have no clock. A collision would erase the wrong message |
| The whole ID, shortened where the sender's own ID repeats it | 5 to 11 in the same log, 43 to 51 in an earlier log, 51 to 61 for another origin | Chosen. Corrections and withdrawals are nearly always in the same log. Replies pay the full price |

## Erasing from a log

Deleting the row would leave a hole that every later requester shows as a gap. A tombstone with the same ID keeps the log whole, and during a cut
it crosses instead of the text. That broke the rule that a message is the same on every server, in these places:

- The check for conflicting copies has to ignore tombstones.
- A peer may keep fragments of the text from an earlier session. The sender of a tombstone ignores them, and the receiver drops a partial message whose length changes.
- The first plan was an empty ciphertext for a private room. But the first message of an author names that author, and later ones rely on it, so they would have stayed
  undecryptable. The tombstone is therefore encrypted too. It has the nonce of its message, so it needs a key of its own.
- The server writes previews and decoded bodies later, from copies in memory. Both writes now check the stored kind, or they would put the text back.
- An inviter's history encloses other messages, under a key that is on the same disk. The enclosure is erased whole, and since the invitee may not have it yet, the inviter sends the rest again.
  Re-encrypting it in place would have reused a nonce.
- A signature and the hash of the idempotent request would each confirm a guess of the text, so both go.

A withdrawal first inherited its target's priority. A camp that follows only urgent messages has normal ones too, its own among them, so all withdrawals are urgent.

Receivers do not check an administrator's role in an unsigned room. The role may come from a third origin, before or after the withdrawal, and servers would
then disagree for ever. A signed room asks whether the origin has ever had an administrator, and retries when the room changes.

## Old programs

A program that follows the first release's API sees a correction as a new message, which is what a bridge should forward. A withdrawn message stays in
`messages` with the body `[withdrawn]`, as an undecodable one has its reason there, because a bridge could not send an empty body on.

## Checks

The room fuzzer sends all kinds during its faults. It found no fault in them in 4,600 seeds of `--rooms`. Three seeds failed the checks of the logs (two `false_gap`,
one `out_of_order`), on ordinary text. Without the check of a late target against its withdrawal, 4 of 200 seeds fail, and without the collectors' lists 20 do.

## Time

One real server on an idle AMD EPYC machine, release build at `fe0f575`, three runs of 100 rounds. Each figure is the median p99 in ms, and in brackets the worst.
The small store is `cargo bench --bench relations -- --message-count 1000 --order-count 50 --round-count 100`. The large one has the defaults: a million
messages, and 1,440 orders with 200 acknowledgements each.

| Operation | Small | Large |
|---|---|---|
| Plain send, HTTP | 10.6 (17) | 10.7 (19) |
| Reply, HTTP; Matrix | 9.1 (16); 8.8 (15) | 9.6 (18); 10.5 (17) |
| Correct, HTTP; Matrix | 9.2 (17); 9.8 (16) | 11.0 (21); 10.2 (20) |
| Withdraw, HTTP; Matrix | 5.5 (12); 5.7 (13) | 8.9 (16); 9.8 (18) |
| Acknowledge, HTTP; Matrix | 3.7 (7); 3.7 (9) | 5.0 (9); 5.0 (11) |
| List 200 acknowledgements | 1.7 (3) | 2.5 (4) |
| Page of 50 orders, HTTP | 13.2 (15) | 14.6 (20) |
| Page of orders with their reactions, Matrix | 20.6 (29) | 23.7 (35) |
| Initial sync with such a room | 25.5 (34) | 37.0 (56) |

The worst gap was the Matrix page, at 83 ms for 4,000 reactions. A page now ends at about 1,000 of them. On a loaded machine a withdrawal had a p99 of 51 to 63 ms,
because the truncation of the write-ahead log waited 50 ms for readers, and if that failed the text stayed there for up to an hour. It now waits 3 ms and retries every second.

## A preview that Matrix never redacted

`held_withdrawal_erases_a_preview_at_once` failed in 7 of 60 runs on a loaded machine, and had three causes. One was a fault: a withdrawal deletes the preview's row, so once the
tombstone was released nothing showed that there had been a preview. A Matrix client that synced only then kept the withdrawn text. The redaction now names the preview of every
message that can have had one, which costs an unused event for other urgent or local messages. The other two were races in the test. The write-ahead log is truncated up to
1 s later if a reader blocks it, and the link could carry the backlog faster than the test coded it, so that nothing was held.

A second reader found that this change made the test looser. It waited up to 120 s for the erasure, which at 50 times real speed includes the hourly truncation. So
neither it nor the two tests that it copied required a withdrawal to truncate the log. All three now wait 20 s. The rest of the change is stricter.
