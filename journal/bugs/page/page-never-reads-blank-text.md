# An urgent message without visible text was never marked as read

**Found by** a model that retested the page's fixes independently.

**How it showed.** *Next urgent* never got past a message whose body was one carriage return.

**Cause.** A message is read once both edges of its text were in view, and that text had no height.

**Fix.** The row's edges stand for those of such a text.

**Test.** `test_urgent_message_without_visible_text_can_be_read` in `tests/clients/test_page_layout.py`.
