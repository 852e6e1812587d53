# The page refused a login as "ΝΙΚΟΣ"

**Found by** a model that tested the clients independently.

**How it showed.** The API accepted the same name and password.

**Cause.** The page applied `toLowerCase`, which gives a final sigma, and the server stores `σ`.

**Fix.** The page sends the name as typed, and the server normalizes it.

**Cost.** None.

**Test.** `test_login_accepts_greek_capitals` in `tests/clients/test_page_names.py`.
