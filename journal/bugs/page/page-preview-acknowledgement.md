# Acknowledging a preview showed nothing

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** The button stayed for 20 s, until another event refreshed the previews.

**Cause.** The `acknowledgements` event refreshed only the timeline.

**Fix.** It refreshes the held messages too. So does any such event that arrives while their first response is on its way.

**Cost.** None.

**Test.** `test_acknowledgement_of_a_preview_shows_its_refusal_and_its_success` in `tests/clients/test_page_corrections.py`.
