# The page did not say where messages were missing

**Found by** a model that tested the web page independently.

**How it showed.** A member who was invited again saw "dose 50 mg" and then "bed 5", with no mark between them. Search said "No message matches" in a
room whose history this camp had only partly fetched.

**Cause.** The API did not report a truncated invitation, nor what a search could not cover, and so the page showed neither.

**Fix.** A private room with `has_earlier` has a note at its start, without the button to fetch, and a mark where an invitation's history follows
older messages. Search shows a warning for each of `has_earlier`, `catching_up` and `urgent_only`, and marks previews.

**Cost.** The API has one flag for the room, so the mark can also appear before a history that is complete. It says "may".

**Test.** `test_returning_member_sees_where_the_invitation_left_messages_out` and
`test_search_marks_a_preview_and_says_that_messages_are_on_their_way` in `tests/clients/test_page_missing_history.py`.
`test_search_says_that_the_camp_gets_only_urgent_messages` there shows the third warning of a search.
