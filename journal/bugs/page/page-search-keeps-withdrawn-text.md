# Open search results kept a withdrawn text

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** The result stayed readable until the dialog was closed.

**Cause.** Results were a copy that no event updated.

**Fix.** They are kept in a `MessageCache`, which applies withdrawals and corrections. It loads them again after the stream was closed.

**Cost.** None.

**Test.** `test_open_search_results_follow_withdrawals_and_corrections` in `tests/clients/test_page_corrections.py`.
`test_page_replaces_a_silent_event_stream_without_a_sign_from_the_browser` in `test_page_faults.py` shows it across a reconnection.
