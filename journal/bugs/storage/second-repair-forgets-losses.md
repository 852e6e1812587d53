# A second repair forgot what it had lost

**Found by** a model that tested storage independently.

**How it showed.** A camp behind a relay that had been repaired twice ended with 132 of 211 messages and no gap.

**Cause.** The new losses were recorded before the small tables were copied, and copying `lost_messages` replaced them.

**Fix.** One reconciliation ends every repair, after all tables are copied.

**Cost.** The server is stopped while a damaged table is read once more from its pages. That time was not measured on a large database.

**Tests.** `second_repair_reports_its_losses_beside_those_of_the_first` in the store's `reconciliation.rs`, and `every_page_is_repaired_twice_without_losing_readable_facts` in the server's `tests/recovery/pages.rs`.
