# Element's default request for a private or direct room got 403

**Found by** a model that read Element's change to `history_visibility: invited`.

**Cause.** No room could hide its history, and accepting the setting without honouring it would have leaked.

**Fix.** The directory keeps the room clocks of each membership, and sends an invited server nothing earlier. A server that already has the messages hides them from
its later member. Each view has the clock of its original, so a later correction, the text that a withdrawal restores and an acknowledgement are hidden with it.
`Session::may_read_item` is the one test. Pages and searches apply it before they count, because a cursor would otherwise reveal that a hidden message matches.

**Limits.** `joined` is still refused. Element also turns on encryption for a new private room, which its user has to turn off. Element itself was not run.

**Cost.** A page that reaches the start of such a room reads the rows of all its hidden messages, without decoding them.

**Tests.** The daemon's `hidden_history.rs`, and `test_new_member_of_a_room_that_hides_its_history_is_told_so`.
