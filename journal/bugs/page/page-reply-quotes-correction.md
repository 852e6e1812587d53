# A reply seemed to confirm a number that its author never saw

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** "Confirmed" answered "12 injured". After a correction it quoted "25 injured", which reads as a second witness.

**Cause.** The quotation showed the target's latest text, and a reply always named the first message.

**Fix.** A reply from the page names the version on display. A quotation shows its target's own text; if that has been corrected, it is struck through
above the latest one.

**Cost.** A Matrix client's reply names the first message whichever text it showed, so its quotation has both texts.

**Test.** `test_reply_quotes_the_text_that_its_author_saw` in `tests/clients/test_page_corrections.py`.
