# An open "Who acknowledged?" kept a withdrawn order

**Found by** a model that tested the page independently.

**How it showed.** The dialog went on quoting the order, with no sign of its withdrawal.

**Cause.** It kept the message as it was when it opened.

**Fix.** It looks for a withdrawal at each render, and then shows that instead of the text.

**Test.** `test_open_list_of_acknowledgements_drops_a_withdrawn_text` in `test_page_corrections.py`.
