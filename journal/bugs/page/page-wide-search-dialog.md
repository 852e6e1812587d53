# A long room name pushed Download off the screen

**Found by** a model that tested the web page independently.

**How it showed.** One room name of 50 characters made Search and Export 476 pixels wide in a dialog of 350.

**Cause.** The form's grid column grew to the widest option of its `select`.

**Fix.** The columns of a dialog's forms and labels are `minmax(0, 1fr)`.

**Cost.** None.

**Test.** `test_long_room_name_does_not_widen_search_and_export` in `tests/clients/test_page_layout.py`.
