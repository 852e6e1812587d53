# A row moved between press and release

**Found by** repeated runs of the test of relations, which lost a click in 7 of 36 runs with a press of 300 ms.

**How it showed.** The row moved by 40 pixels, so the tap was lost or met another button. The test had been changed to use the keyboard.

**Cause.** Any render could move the rows: the Unread button appears and goes, a banner appears, or a message arrives.

**Fix.** `pointer.js` delays rendering and scrolling from `pointerdown` until the click has been handled. The test of relations uses the pointer
again.

**Cost.** The page does not change during a press, for at most 10 s. Sounds are not delayed. A row can still move before the finger lands.

**Test.** `test_row_stays_under_the_pointer_while_messages_arrive` in `tests/clients/test_page_layout.py`.
