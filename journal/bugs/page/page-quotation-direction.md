# A quotation in the other text direction showed its end

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** On an English page, a long Arabic quotation lost its first words.

**Cause.** The line was cut in the page's direction.

**Fix.** The quoted text is its own block, and is cut in its own direction.

**Cost.** None.

**Test.** `test_quotation_shows_its_start_in_the_other_text_direction` in `tests/clients/test_page_layout.py`.
