# The open room stopped updating without a warning

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** After one failed `GET`, with the event stream still open, a room showed "Dead: 3" for good. It lacked the correction to 7 and an
urgent order.

**Cause.** `coalesceCalls` only logged a failure, and relied on the stream to break too. One unanswered request also blocked the loads of every other
room for 40 s, and a refused stream showed nothing.

**Fix.** A failed run is repeated until it succeeds. `model/refresh.js` tracks every load of displayed data, and the opening of the stream; one that
is pending for 4 s raises a banner. Each timeline has its own loader.

**Cost.** A page whose requests fail repeats each kind after 1, 2 and then every 4 s.

**Test.** `test_failed_load_is_reported_and_repeated_while_the_stream_stays_open` and `test_failed_loads_of_previews_and_read_marks_are_repeated` and
`test_refused_event_stream_is_reported` and `test_unanswered_load_is_reported_and_does_not_block_another_room` in `tests/clients/test_page_faults.py`.
