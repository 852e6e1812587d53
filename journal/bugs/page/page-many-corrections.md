# Beyond 20 corrections, early rows quoted the wrong text

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** They quoted the original as the text that they replaced.

**Cause.** A message lists only its last 20 corrections, and an unlisted one was taken to be the first.

**Fix.** Such a row quotes the version before it in the loaded history, or says "an earlier text".

**Cost.** None.

**Test.** `test_each_of_many_corrections_quotes_the_text_before_it` in `tests/clients/test_page_corrections.py`.
