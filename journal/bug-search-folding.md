# Search missed most digit scripts, letters with a stroke, and quotation marks

**Found by** a model that tested the client interfaces independently, and a second one.

**How it showed.** `40` missed Khmer digits, `lodz` missed "Łódź", and `thicket search '2" pipe'` missed that text.

**Cause.** Six scripts of digits were listed, a stroke has no decomposition, and the command deleted the mark.

**Fix.** All decimal digits and the common letters with a stroke or a hook are folded. The command splits a term at a quotation mark.

**Cost.** The upgrade rebuilds the search index in the background.

**Tests.** `common_spellings_of_one_word_fold_alike` in `search/folding.rs`, and `chat_commands.rs`.
