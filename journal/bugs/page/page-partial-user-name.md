# The user picker submitted a part of a name

**Found by** a model that tested the web page independently.

**How it showed.** "Remove someone" with "wen" typed and wendy listed reported success, and wendy still posted. A display name opened a direct room
with nobody.

**Cause.** One field both searches the list and names the user, and Continue submitted it unchecked.

**Fix.** Continue looks the text up. If it only matches parts of other names, the page asks the user to choose from the list, or to confirm the name
if the list is not complete. The server checks a name that matches nobody. After a removal the page shows the members, and marks a name that its camp
did not confirm.

**Cost.** An account that is newer than a complete list, and whose name is a part of a listed one, cannot be named on the page for up to 15 minutes,
unless it has written in the selected room.

**Test.** `test_part_of_a_name_is_not_taken_for_a_user` and `test_removal_that_the_other_camp_cannot_confirm_says_so` in
`tests/clients/test_page_names.py`.
`test_part_of_a_name_needs_a_confirmation_while_the_list_is_incomplete` there shows the question for an incomplete list.
