# A tall message was marked as read from its tail

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** An urgent message of 46 lines arrived at the end of the room. Only its tail was shown, and it was marked as read.

**Cause.** A row counted as seen when it filled 70% of the view.

**Fix.** A message is read once the start and the end of its text have both been in view. Next urgent and Unread go to its start, and then advance by
a screen.

**Cost.** A tall message takes several taps.

**Test.** `test_tall_message_is_read_only_after_its_start_and_its_end` in `tests/clients/test_page_layout.py`.
