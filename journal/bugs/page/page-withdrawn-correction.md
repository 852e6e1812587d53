# A withdrawn correction stayed the current text

**Found by** a model that tested the clients independently.

**How it showed.** "Dose 5 mg" was corrected to "Dose 50 mg" 40 messages later, and only the correction was withdrawn. The page kept "Dose 50 mg".

**Cause.** The page found the original only through the correction's row, which was not loaded.

**Fix.** A change affects every loaded message that has its ID, corrects it or lists it as a correction.

**Cost.** None.

**Test.** `test_withdrawn_correction_is_removed_although_its_row_is_not_loaded` in `tests/clients/test_page_corrections.py`.
