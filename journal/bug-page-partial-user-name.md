# The user picker submitted a part of a name

**Found by** a model that tested the web page independently.

**How it showed.** "Remove someone" with "wen" typed and wendy listed reported success, and wendy still posted. A display name opened a direct room
with nobody.

**Cause.** One field both searches the list and names the user, and Continue submitted it unchecked.

**Fix.** Continue looks the text up. If it only matches parts of other names, the page asks the user to choose from the list.

**Cost.** An account that is newer than a complete list, and whose name is a part of a listed one, cannot be named on the page for up to 15 minutes,
unless it has written in the open room.

**Test.** `test_part_of_a_name_is_not_taken_for_a_user` in `tests/clients/test_page_names.py`.
