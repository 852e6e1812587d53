# A refused acknowledgement said "Your text is kept"

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** An acknowledgement has no text, so the user could believe that it was queued.

**Cause.** One string served every send that is refused as busy.

**Fix.** The string no longer mentions a text.

**Cost.** None.

**Test.** `test_acknowledgement_of_a_preview_shows_its_refusal_and_its_success` in `tests/clients/test_page_corrections.py`.
