# Withdrawing a correction erased the original unannounced

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** "12" was corrected to "21" and "25". Withdraw on the last row erased all three, after a question about "this message".

**Cause.** The button withdraws the original, and its question did not say so.

**Fix.** On a correction's row, the question says that the original and all its corrections go, and points to Correct.

**Rejected or failed.** Withdrawing only the correction would make a text that was known to be wrong current again, and would leave a patient's name
in the other versions.

**Cost.** None.

**Test.** `test_withdrawal_from_a_correction_says_that_the_original_goes_too` in `tests/clients/test_page_corrections.py`.
