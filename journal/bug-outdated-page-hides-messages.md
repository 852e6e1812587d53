# An outdated or misplaced page hid messages

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A room lacked messages, or repeated them, without any warning.

**Cause.** A page's checksum covers neither its number nor its age.

**Fix.** Each pass of the scan ends with an integrity check. A repair compares each table with its indexes, and checks the order of its rows.

**Cost.** Each pass reads the database a second time, in one snapshot. A page that agrees with every index is still not detected, which would need a checksum in its parent.

**Tests.** `outdated_or_misplaced_page_is_found_and_repaired` in the store's `reconciliation.rs`.
