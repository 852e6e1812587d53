# A retry sent the text from before an edit

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** A send was refused as busy. The user added spaces and a line break, and the old text was sent.

**Cause.** A draft that differed from its attempt only in whitespace repeated the attempt's body.

**Fix.** The page always sends the text in the box, with the attempt's key. If the server answers `conflict`, the earlier attempt was saved after all.

**Cost.** If the earlier attempt was saved and its response lost, the message keeps that attempt's whitespace.

**Test.** `test_refused_text_is_sent_as_it_was_edited` in `tests/clients/test_page_drafts.py`.
