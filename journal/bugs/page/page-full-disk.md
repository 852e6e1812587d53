# On a full disk the page opened no room

**Found by** a model that tested the clients independently.

**How it showed.** After one read mark had failed, every room showed "Loading…".

**Cause.** The search for the first unread message waited for the read marks to be stored.

**Fix.** It no longer waits. If the server names a message that the user has seen, the page reads on to the next one that is unread, so Next urgent
works too.

**Cost.** The unread counts stay as they are until the marks can be stored.

**Test.** `test_rooms_and_urgent_messages_open_while_read_marks_cannot_be_stored` in `tests/clients/test_page_faults.py`.
