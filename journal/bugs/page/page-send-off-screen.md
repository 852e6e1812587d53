# Send left a small screen

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** At 360 by 330 pixels, a banner, a preview and a reply pushed it below the edge.

**Cause.** The banners and the previews could not shrink.

**Fix.** They shrink and scroll, and what still does not fit leaves at the top.

**Cost.** None.

**Test.** `test_send_stays_on_a_screen_that_the_keyboard_has_shrunk` in `tests/clients/test_page_layout.py`.
