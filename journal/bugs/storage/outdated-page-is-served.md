# An outdated page was served until a scan found it

**Found by** the model that added the [tables' digests](outdated-page-hides-messages.md), from reading.

**How it showed.** The disk lost a write. A running server then accepted a revoked token, or lacked messages, until its next start or the end of a scan pass.

**Cause.** Only the digests could tell an intact page from the current one, and they need a pass over the whole table.

**Fix.** The file `page-checksums` has each page's checksum as it was last written, and the server compares every page that it reads.

That design had been rejected for two reasons. It cannot change atomically with the database, but it does not have to: a checkpoint syncs both files before it gives up the log, and until then
nobody reads those pages from the database. And another SQLite program's checkpoint does not update it, but such a program can open only a standard log, so with that format each start empties the file.
It is also emptied if the database was replaced by hand. A repair ignores the file, so a wrong entry costs a repair and no data.

**Cost.** Four bytes a page, one more read from the kernel's cache for each page read, and one more fsync for each checkpoint.

**Limit.** The repair keeps the rows of an outdated page, since some may have no other copy. A withdrawal that was only in the lost write applies again once a neighbour has returned it.

**Still open.** If the disk loses the write of the entry too, the two files agree. Only the digests show that, at the next start or the end of a pass. Any further copy can be lost in the same way, and a copy in memory ends with the process.
With a standard log, the same holds for a write from before the last start.

**Tests.** The store's `outdated_pages.rs`, with `known_issue_outdated_page_is_served_if_its_entry_is_outdated_too`.
