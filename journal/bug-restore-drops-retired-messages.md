# A restore dropped a retired camp's messages

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** A camp reported in a room of two camps after the backup, and was retired. The restore succeeded, and those reports were gone without a gap.

**Cause.** A restore leaves all later messages to the catch-up, but nobody else had these.

**Fix.** It stores the later messages of retired servers from the replaced database, and the server shows them as if they had just arrived.

**Failed attempts.** The first version copied only what followed the backup's last message of a log, and so skipped a backlog that an urgent message had overtaken. A model that retested it found that.

**Rejected.** Copying every origin's messages: weeks of them would be shown in one transaction at the start.

**Still open.** The messages of a dead camp that is not retired yet are not copied, so retire it before the restore. A log that began after the backup is shown only once another server has named it.

**Tests.** `messages_of_a_retired_server_outlast_a_restore`, `backlog_of_a_retired_server_outlasts_a_backup_that_has_only_its_urgent_message` and two `known_issue_restore_` tests in the server's `tests/recovery/restores.rs`.
