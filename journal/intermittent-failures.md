# Tests that hang or fail only now and then

A run of `.ci/run` on d10050fb never ended, although another run of that commit had passed. One browser test failed in it too.

## The hang

The run printed nothing of the suite that hung, because each suite's output went through a pipe and was printed at its end. No test's temporary directory was left, so the hang came after a test's body.

The node's thread was a blocking task of the runtime, and a dropped `Server` ended it only by dropping the last `NodeHandle`. A lookup that waited in `Database`'s queue held its service, which held
the `Database` and so a handle. A test that ended at that moment left the cycle, and the runtime's shutdown waited for the thread for ever. The feed's new background lookups had made that moment likely enough.
This was found by reading, twice independently. **The hang itself was not reproduced,** so another cause is not excluded.

Dropping a `Server` now stops its node. `scripts/run-suite` gives each suite a timeout and an output file, so that a hang fails within 20 minutes and its output names the test.

## The crashed page

`freeze_page` paused a page in the debugger. A page that reloaded as it resumed crashed Chromium's renderer.

| Way to freeze the page | Failures on a loaded machine |
|---|---|
| The debugger, then `Debugger.resume` | 5 of 120 |
| The debugger, then `Debugger.disable` | 1 of 90 |
| A synchronous request | 2 of 2: a blocked page keeps an outdated copy of `localStorage`, unlike a frozen one |
| A synchronous request whose response updates that copy, which is kept | 0 of 120 |

The test's assertions are unchanged, and it still fails if the page ignores `resume`.

## The badge that stayed

`test_phone_shows_unread_history_and_text_as_text` once waited in vain for three orders to count as read. The server's database showed why: they had come as previews, of which one was in view,
and were shown a minute later. An order counts as seen only within 15 s of an input, so the page was right. The test now presses a key once the orders are shown.

## An idle federation that repaired its trees

Fuzz seed 67 began to fail with "not idle: repairs=12" after unrelated changes had moved its random draws. A link that loses 38% of its frames each way had failed 16 exchanges in a row. The series of requests is meant to
fail by chance once in 10^7, but its limit of 16 made that once in 2,000. The limit hastens a verdict under traffic, and gains nothing after a minute without a frame, so such a series may now have 40 requests.
An idle pair with 40% loss became unresponsive after 39 days without that, and not in 180 days with it.

## A file that seemed to expire early

`retention_erases_a_file` once found the file's bytes gone before the retention period had ended, at a load average over 100. The search read the data directory's files one after another, so a checkpoint could move the bytes
from the log into a database that had been read already. That is the probable cause; it was not reproduced. The search now reads the directory twice, which is stricter for the tests that expect no bytes.
