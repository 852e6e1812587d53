# Bugs: provisioning

- [A spreadsheet loses rows, or gains a camp](csv-rows-joined-or-invented.md)
- ["1.095" days deleted history after one day](days-with-separator-of-thousands.md)
- [A retirement that a restore or a repair had lost was never sent](discarded-retirement-stays-local.md)
- [`roster trust` failed in the documented installation](installation-directory-is-not-writable.md)
- [A camp that learned late of a room skipped messages that were sent to it as a member](late-room-update-skips-messages.md)
- [A neighbour could not reach a re-keyed camp after a disk loss](neighbour-keeps-replaced-key.md)
- [A new coalition key did not sign the replaced keys of servers](new-coalition-key-omits-server-keys.md)
- [A lost roster founded a new federation over the existing camps](new-federation-over-old-camps.md)
- [An outdated directory undid a removal after two edits](outdated-directory-accepted.md)
- [An oversized room update blocked the rest of its file](oversized-room-update.md)
- [`thicket plan` approved a plan that fails with its signed room](plan-ignores-signed-rooms.md)
- [`thicket plan` used the conditions of only the first link on a shared port](plan-uses-first-shared-link.md)
- [`thicket plan` said WORKS without having sent a message](plan-without-messages-works.md)
- [`provision` rejected the file that `roster rebuild` wrote](rebuilt-file-is-rejected.md)
- [Camps disagreed on a seeded room's restriction and former administrators](room-history-not-in-updates.md)
- [A seeded room's restriction took effect later than the rest of its update](seeded-restriction-lags-behind-its-update.md)
- [An unclosed quotation mark dropped the rest of a CSV file](unclosed-quotation-drops-rows.md)
- [Updates that were applied at a camp which they retire were lost](updates-applied-at-retired-camp.md)
- [Typed tables were accepted with an unintended meaning](tables-with-unintended-meaning.md)
