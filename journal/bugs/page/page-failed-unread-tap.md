# A failed tap on Unread stopped loading on scroll

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** Its error also appeared in every other room.

**Cause.** All buttons of all timelines shared one action, and loading on scroll waited for that action to be cleared.

**Fix.** Each timeline has its own actions, and later messages have a separate one. A response that comes after a change of room is ignored.

**Cost.** None.

**Test.** `test_failed_tap_on_unread_affects_neither_scrolling_nor_another_room` in `tests/clients/test_page_faults.py`.
