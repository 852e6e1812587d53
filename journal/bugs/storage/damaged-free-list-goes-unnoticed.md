# Damage in the free list passes the scan and a backup

**Found by** repeated runs of the test of every damaged page under load, and a model that reviewed a change to that test.

**How it showed.** In 3 of 14 runs, a send got 503 after the history was whole and a backup had succeeded. The damaged page was
the trunk of SQLite's free list, and the send was the first write that needed it.

**Cause.** The integrity check of the whole database did not read the free list, so the scan took the page as unused. We suspect
that the schema's views make SQLite treat the check as a partial one.

**Fix.** Each integrity check also checks the schema table alone, for which SQLite documents that it verifies the free list. Three
changes to the test were tried first and dropped: two longer waits did not help, and repeating the send only hid the bug.

**Test.** `backup_and_scan_find_a_damaged_trunk_of_the_free_list` in the store's `tests/storage/repair.rs`.
