# A server that joined an open room showed withdrawn text

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** An administrator withdrew another camp's message and then wrote in another room. A server that joined fetched the message, and not the withdrawal.

**Cause.** A joiner fetches the end of each origin's log. The target and its withdrawal are in different logs.

**Fix.** Such a withdrawal is followed by a record with a copy of it, which goes to every server. A server that returns to an open room also fetches everything after the last message that it has shown of each origin.

**Failed attempts.** Letting the target's origin repeat the withdrawal was rejected, since that origin may have left or be dead.

**Cost.** About 50 bytes on every link for each withdrawal of another server's message in an open room, and 64 more if it is signed. A returning server fetches its whole absence. A server of an earlier release ignores the record.

**Tests.** `joiner_of_open_room_erases_text_that_an_administrator_withdrew_long_before` and `returning_server_gets_the_revisions_of_what_it_has_shown` in the simulator's `relations/history.rs`.
