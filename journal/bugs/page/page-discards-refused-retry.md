# The page discarded a refused retry as if it were sent

**Found by** a model that retested the page's fixes independently.

**How it showed.** A direct message's first attempt failed, and its retry got 409 because the peer was disabled. The draft and the
error disappeared, and nothing was saved.

**Cause.** The fix for a retry with edited whitespace took every conflict on a retry as proof that the first attempt was saved.

**Fix.** The server gives the reason `key_reused`, and the page accepts only that and `withdrawn` as proof.

**Test.** `test_retry_that_is_refused_with_another_conflict_keeps_the_text` in `tests/clients/test_page_drafts.py`.
