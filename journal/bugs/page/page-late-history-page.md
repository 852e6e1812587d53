# A late page of history showed a corrected text as current

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** A correction arrived while the response to Earlier messages was on its way. The old text was shown as current.

**Cause.** Arrivals updated only the messages that were loaded at that moment. Only withdrawals were remembered for later responses.

**Fix.** `model/message_cache.js` counts changes, and each request notes the count. A message that has changed since its request is loaded again,
until that succeeds.

**Rejected or failed.** One queue for all requests of a timeline is simpler, but a slow page of history would then delay urgent messages.

**Cost.** None.

**Test.** `test_late_page_of_history_gets_the_changes_that_overtook_it` in `tests/clients/test_page_faults.py`.
