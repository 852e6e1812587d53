# A corrected order showed the acknowledgements of its old text

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** Two camps acknowledged "Evacuate NORTH". After its correction the row read "Evacuate SOUTH", "2 camps acknowledged" and "You
acknowledged this". By reading, the ticks and "Who has it?" were those of the old text too.

**Cause.** The row showed the latest text, but every other field of the first message.

**Fix.** A row takes its acknowledgements and delivery state from the version whose text it shows, and Acknowledge names that version. A separate
button lists who acknowledged the earlier text, and the list quotes its text.

**Cost.** One more request for a corrected row whose latest correction is not loaded.

**Test.** `test_acknowledgements_and_delivery_belong_to_one_text` in `tests/clients/test_page_corrections.py`.
