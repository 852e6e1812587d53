# The page stayed stale for 42 s after a phone's sleep

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** The stream's connection died without being closed. The page showed an old room, and no banner.

**Cause.** A tab that became visible claimed the stream only if it was not already its reader. Otherwise only the timeout of 40 s noticed.

**Fix.** On `visibilitychange`, `pageshow`, `resume` and `online`, the page reopens the stream and repeats its `GET` requests in progress. The
stream's timeout is 18 s, against keep-alive comments every 15 s.

**Rejected or failed.** `Page.setWebLifecycleState` does not freeze a page under Playwright: its timers ran on, and no event fired. The test pauses
the page in the debugger and dispatches the events itself.

**Cost.** Each return to the tab reloads the room list, the previews and the status. A connection that dies with no event from the browser is still
noticed only after up to 18 s.

**Test.** `test_page_replaces_dead_connections_after_sleep_and_after_roaming` in `tests/clients/test_page_faults.py`. It disables the timeouts, so it
cannot pass by waiting. No real phone was tried.
`test_page_replaces_a_silent_event_stream_without_a_sign_from_the_browser` shows the stream's timeout.
