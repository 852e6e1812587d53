# A retry was saved again if a repair had lost both its key and its message

**Found by** the model that fixed [the loss of a key alone](retry-after-repair.md), from reading.

**How it showed.** A page of `sent_messages` and one of `messages` were damaged. A retry with the same token got 201, and the room had the order twice once the first had returned.
A restore over a database with damaged keys had the same effect.

**Cause.** Only the texts that were stored at the repair were marked as having lost a key. One that returned later counted as being from a lost disk, which ends every token. Nothing waited for it.

**Fix.** A repair or a restore takes the keys of absent and withdrawn messages from their index. A retry of an absent one gets 503 until the message has returned or is declared lost, also during a cut.
It also records that a token may have outlasted a key, until every token is revoked. Every text that returns without a key is then compared with every keyed send, and those sends wait for the missing messages
as after a disk loss. A recovery now lasts until the server's own damaged messages have returned or are declared lost. Before, its end could delete the key of a message that was still on its way.

**Failed attempts.** The first version's recovery never ended if a damaged header returned as a flag, since only messages in frames left the list of undeclared gaps.

**Why no fix is possible if the key, its index entry and the text are all destroyed, and no copy can be fetched in time.** The server then gets the key `first` with an order in both of these histories:

1. The destroyed message was that order, with that key.
2. It was another text of the same user and room, with another key.

The databases are equal. The first request must not be saved, and the second must be, also during a cut of days. The server accepts it, as after a [disk loss](retry-after-disk-loss.md), and reports the doubt
to a client that sends `Idempotency-Mode: confirm`.

**Cost.** After such a repair, a keyed send can wait for 30 s.

**Tests.** `cut_off_server_recognizes_a_lost_key_by_its_index` and `retry_with_the_same_token_waits_for_a_message_that_was_lost_with_its_key` in the daemon's `idempotency_keys.rs`.
The last case is `known_issue_retry_at_a_cut_off_server_that_has_lost_its_key_index_entry_and_text_duplicates_its_message`.
