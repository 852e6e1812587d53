# A restore showed a withdrawn order until a neighbour answered

**Found by** a model that tested the operator's procedures independently.

**How it showed.** A camp that was restored during a cut showed an order as valid which it had shown as withdrawn before.

**Cause.** The restore left the withdrawal to the catch-up.

**Fix.** It applies every tombstone of the replaced database to the backup.

**Cost.** One pass over the replaced database's messages. Who withdrew the text is shown once the withdrawal has returned.

**Test.** `restore_shows_no_withdrawn_text_while_it_is_cut_off` in the server's `tests/recovery/pages.rs`.
