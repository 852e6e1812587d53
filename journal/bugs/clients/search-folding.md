# Search missed most digit scripts, letters with a stroke, and quotation marks

**Found by** a model that tested the client interfaces independently, and a second one.

**How it showed.** `40` missed Khmer digits, `lodz` missed "Łódź", and `thicket search '2" pipe'` missed that text.

**Cause.** Six scripts of digits were listed, a stroke has no decomposition, and the command deleted the mark.

**Fix.** All decimal digits and the common letters with a stroke or a hook are folded. The command splits a term at a quotation mark. A search for
users crossed the links folded, so a model that retested this found that an older camp no longer found "søren". It now crosses them as typed, in the
request and in the answer.

**Cost.** The upgrade rebuilds the search index in the background.

**Tests.** `common_spellings_of_one_word_fold_alike` in `search/folding.rs`, and `chat_commands.rs`.
`search_crosses_the_links_as_typed_since_releases_fold_it_differently` in the daemon's `user_lists.rs`.
