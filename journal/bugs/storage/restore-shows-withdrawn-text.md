# A restore showed a withdrawn order until a neighbour answered

**Found by** a model that tested the operator's procedures independently.

**How it showed.** A camp that was restored during a cut showed an order as valid which it had shown as withdrawn before.

**Cause.** The restore left the withdrawal to the catch-up.

**Fix.** It applies to the backup each tombstone of the replaced database whose withdrawal is another server's, or was forwarded.

**Failed attempts.** The first version applied every tombstone. A model that retested it discarded an unsent withdrawal: the order was then withdrawn at its own camp alone, and could not be withdrawn again.

**Cost.** One pass over the replaced database's relations. Who withdrew the text is shown once the withdrawal has returned.

**Tests.** `restore_shows_no_withdrawn_text_while_it_is_cut_off` and `message_whose_withdrawal_a_restore_discards_can_be_withdrawn_again` in the server's `tests/recovery/pages.rs`.
