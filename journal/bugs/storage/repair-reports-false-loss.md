# A repair announced a disk loss although nothing was lost

**Found by** a model that tested storage independently, as a lead. The sweep of damaged pages reproduced it.

**How it showed.** After damage to a page of the list of tables, every row was found again, but the server fetched all history and told its users of a disk loss.

**Cause.** Nothing could show that the pages found by their content were all.

**Fix.** A table whose rows match its digest is complete.

**Test.** `every_page_is_repaired_twice_without_losing_readable_facts` in the server's `tests/recovery/pages.rs`.
