# A late room list removed the red bar

**Found by** the model that fixed the page's other bugs, by reading.

**How it showed.** The list that is loaded after a join, a leave or a creation could arrive after a newer one. The older unread counts then stayed.

**Cause.** Those loads ran beside the refresh, and the last response won.

**Fix.** `loadRooms` ignores the response to a request that is older than the list in the store.

**Cost.** None.

**Test.** `test_late_room_list_does_not_replace_a_newer_one` in `tests/clients/test_page_faults.py`.
