# An outdated or misplaced page hid messages, or returned access

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A room lacked messages, or repeated them, without any warning. An outdated page of the accounts enabled a disabled user.

**Cause.** A page's checksum covers neither its number nor its age.

**Fix.** Temporary triggers keep the XOR of the hashes of each table's rows, in the same transaction. Each pass of the scan, each backup and
each repair compares the tables with these digests and with their indexes, and each start compares the small tables. The repair of
outdated accounts revokes access. If the page of the digests is outdated too, `change-count` shows it.

**Failed attempts.** The first version compared only the indexes, and missed a changed column and a table without an index. A file with
each page's checksum was rejected at first, and [added later](outdated-page-is-served.md). CRC-32 was rejected as the rows' hash, since two equal changes cancel in its XOR.

**Cost.** One more page in each transaction, and a hash of each changed row. Each pass, backup and upgrade reads the tables once more. An outdated page of messages gives a notice of a disk loss unless
the index names the lost ones.

**Tests.** `outdated_or_misplaced_page_is_found_and_repaired`, `outdated_accounts_are_found_and_return_no_access` and
`messages_that_are_missing_from_table_and_index_are_fetched_again` in the store's `reconciliation.rs`.
