# Bugs: storage

- [A relay that restarted every few hours caused false gaps](aging-reset-by-restart.md)
- [An answer sorted before its question after a disk loss](answer-before-question-after-disk-loss.md)
- [A bad sector in the write-ahead log stopped the server](bad-sector-in-log.md)
- [Damage in the free list passes the scan and a backup](damaged-free-list-goes-unnoticed.md)
- [A message lost its position if its index entry was damaged too](damaged-message-loses-its-position.md)
- [Damage to the first page or the list of tables lost intact tables](damaged-schema-loses-intact-tables.md)
- [A server whose log was deleted did not start](deleted-log-prevents-start.md)
- [Expired text of an absent origin blocked a recovering root for good](expired-text-blocks-root.md)
- [Expired text was still streamed and unread](expired-text-served.md)
- [Commits after a failed fsync were not durable](failed-fsync-loses-later-commits.md)
- [The history of 0.1.0 was out of order at a joining camp](first-release-history-order.md)
- [Messages of 0.1.0 were shown as other text](first-release-text-model.md)
- [A full backup medium was reported as the database](full-backup-disk-names-source.md)
- [After a restore or a repair, a server did not start on a full disk](full-disk-stops-start-after-repair.md)
- [The accounts of an early image counted as new after its rollback](image-accounts-count-as-new.md)
- [A large transaction could write a malformed record to the compact log](large-transaction-breaks-log.md)
- [A damaged write-ahead log dropped received messages without a gap](log-damage-drops-received-messages.md)
- [Known losses of unsent messages had no notice](loss-notice-missing.md)
- [A deleted or truncated write-ahead log was not noticed](lost-log-end-not-detected.md)
- [A program could not send for hours after its server's disk loss](new-message-refused-during-recovery.md)
- [After the restore of a backup older than the retention, a camp never showed its own messages again](old-backup-holds-own-messages.md)
- [An outdated or misplaced page hid messages, or returned access](outdated-page-hides-messages.md)
- [An outdated page was served until a scan found it](outdated-page-is-served.md)
- [A raised rank overflowed into its origin](raised-rank-overflows.md)
- [A read error replaced an intact database](read-error-taken-for-damage.md)
- [Busy readers kept withdrawn text in the write-ahead log](readers-keep-withdrawn-text.md)
- [A repair abandoned intact, unsent messages](repair-abandons-unsent-messages.md)
- [A repair of the timeline changed the times of arrival](repair-changes-arrival-times.md)
- [A repair at an origin gave other camps a false gap](repair-declares-gap-at-once.md)
- [A repair discarded the changes of a running command](repair-discards-concurrent-command.md)
- [A repair forgot the placement of an own striped log](repair-forgets-stripes.md)
- [A repair lost unsent messages without a gap or a notice](repair-loses-unsent-without-notice.md)
- [The repair of a destroyed database left a server that never worked again](repair-of-destroyed-file-stops-server.md)
- [A repair announced a disk loss although nothing was lost](repair-reports-false-loss.md)
- [A repair assigned row IDs and positions again](repair-resets-row-counters.md)
- [A repair of the messages and their index revoked every token](repair-revokes-every-token.md)
- [After a repair, an origin's oldest messages were shown as its newest](repair-shows-earlier-log-unmarked.md)
- [Clients got messages twice after a repair](repair-shows-messages-twice.md)
- [A room record that a repair had lost stayed a gap](repaired-record-stays-gap.md)
- [After a repair, a signed room showed gaps for its own withdrawn messages](repaired-tombstone-stays-gap.md)
- [A restore counted an allowance twice](restore-counts-allowance-twice.md)
- [A restore dropped the messages of a dead or retired camp](restore-drops-retired-messages.md)
- [A retry was saved again after a repair and a restore](restore-forgets-lost-keys.md)
- [A restore on a nearly full disk succeeded, and dropped what it should keep](restore-ignores-failed-write.md)
- [A restore did not return the memberships that a repair had lost](restore-keeps-lost-memberships.md)
- [A restore took older accounts for the current ones](restore-keeps-older-accounts.md)
- [A restore over an old image kept that image's accounts](restore-over-image-keeps-accounts.md)
- [A restore reverted `room follow` and brought back expired text](restore-reverts-followed-rooms.md)
- [A restore brought back a withdrawn order of a signed room](restore-revives-withdrawn-signed-text.md)
- [`user restore-rooms` skipped a direct room that its user had left](restore-rooms-skips-left-direct-room.md)
- [A restore showed a withdrawn order until a neighbour answered](restore-shows-withdrawn-text.md)
- [A restore over an outdated page returned a private room to a user who had left](restore-trusts-outdated-rooms.md)
- [After a disk loss, a retry published a withdrawn text again](retry-after-disk-loss-restores-withdrawn-text.md)
- [A retry after a disk loss saved a second message](retry-after-disk-loss.md)
- [A retry was saved again if a repair had lost both its key and its message](retry-after-repair-of-its-message.md)
- [A retry after a repair saved a second message](retry-after-repair.md)
- [After a repair, a retry published a withdrawn text again](retry-restores-withdrawn-text.md)
- [A second upgrade ignored the write-ahead log of 0.1.0](reupgrade-ignores-standard-log.md)
- [A rollback revived passwords, disabled users and tokens](rollback-revives-access.md)
- [A second repair forgot what it had lost](second-repair-forgets-losses.md)
- [A second restore showed a withdrawn order as valid](second-restore-shows-withdrawn-text.md)
- [A repair of the timeline erased gaps, notices and marks](timeline-repair-erases-marks.md)
- [Withdrawn text stayed in the file after a restore or an upgrade](withdrawn-text-stays-after-restore.md)
- [A new schema version disabled the checks of the previous one](new-schema-disables-checks-of-the-last.md)
