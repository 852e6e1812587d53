# Ticking Urgent before a retry sent the message twice

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** After a lost response, the user ticked Urgent and sent again. The room had two messages.

**Cause.** A change of priority started a new attempt with a new key.

**Fix.** The retry keeps the key. On `conflict` the page says that the text was sent before the change, and keeps it. Only a further tap sends a
second message.

**Rejected or failed.** Treating the conflict as success would let the user believe that a normal message had gone as urgent.

**Cost.** None.

**Test.** `test_change_of_priority_after_a_lost_response_sends_no_duplicate_unasked` in `tests/clients/test_page_drafts.py`.
