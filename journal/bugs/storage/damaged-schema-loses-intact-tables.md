# Damage to the first page or the list of tables lost intact tables

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** One flipped bit lost the accounts and five unsent messages. A damaged interior page lost all leaves below it.

**Cause.** The repair read only through SQL, which cannot pass a damaged page.

**Fix.** The repair decodes the pages itself. A page that no tree reaches goes to the one damaged tree whose column types its records have. The schema version is inferred from the readable rows of the list of tables.

**Cost.** A second reader of SQLite's file format. Two lost tables with the same column types stay lost.

**Tests.** `every_page_is_repaired_twice_without_losing_readable_facts` in the server's `tests/recovery/pages.rs`.
