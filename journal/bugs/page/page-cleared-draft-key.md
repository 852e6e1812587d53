# A send vanished under the key of a cleared draft

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** "OK" was saved, but the response was lost. The user cleared the box, and later sent "OK" again. The box emptied and nothing was
sent.

**Cause.** The draft kept its attempt, and so its idempotency key, after its text was gone.

**Fix.** `editDraft` drops the attempt when the box is emptied, or when one input overwrites the text with another.

**Rejected or failed.** Dropping the attempt at every edit would duplicate a message after a stray key and a backspace.

**Cost.** None.

**Test.** `test_text_that_is_typed_again_after_a_lost_response_is_a_new_message` and `test_edit_that_is_undone_after_a_lost_response_is_a_retry` in
`tests/clients/test_page_drafts.py`.
