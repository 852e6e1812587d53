# Withdrawn text stayed in the file after a restore or an upgrade

**Found by** a model that tested storage independently.

**How it showed.** 21 of 60 withdrawn messages were in `thicket.db` as plain text.

**Cause.** `VACUUM INTO` and 0.1.0 wrote without `secure_delete`, so split pages kept copies of rows.

**Fix.** Copies are made with it, and the upgrade rewrites the file once.

**Cost.** The first start after the upgrade takes about as long as a backup, and needs the space for one.

**Tests.** `deleted_text_leaves_file_after_upgrade_and_after_restore` in the store's `upgrade.rs`.
