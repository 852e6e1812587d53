# Bugs: status

- [A link's backlog was 0 with a full queue](backlog-omits-queued-messages.md)
- [Catching up ended while the neighbour waited for the same history](catch-up-ends-while-neighbour-waits.md)
- [A dead camp behind an idle metered link went unreported](dead-camp-on-metered-link.md)
- [A dead station on a large idle net was reported after hours](dead-station-reported-late.md)
- [A station with a dead transmitter reported that it was connected](dead-transmitter-reports-connected.md)
- [The warning of a dead transmitter is cleared for 3 minutes](dead-transmitter-warning-cleared.md)
- [The warning of a link with a dead transmitter disappeared](dead-transmitter-warning-disappears.md)
- [Members were up to date while a backlog climbed to the root, or an urgent message waited](delay-report-omits-backlog-and-urgent-only.md)
- [A cut of a flapping camp showed only after 22 minutes](flapping-camp-reported-late.md)
- [A dead camp behind a slow shared modem counted as reachable for hours](idle-link-on-shared-modem-probed-late.md)
- [A healthy idle net reported that it was cut off](idle-net-reports-cut.md)
- [An idle second link hid the death of its camp](idle-parallel-link-hides-dead-camp.md)
- [A cut camp was never reported if an earlier added camp had not started](last-camp-is-never-reported.md)
- [A camp was last heard of in 1970](last-heard-in-1970.md)
- [A second gateway was catching up half of the time](listening-gateway-catches-up.md)
- [The warning of a missing text model ended at a restart](missing-model-warning-ends.md)
- [A station reported that it was up to date with 802 messages missing](net-station-reports-up-to-date.md)
- [A paced link held back the report of waiting messages](paced-link-holds-delay-report.md)
- [Behind a paced allowance, a camp reports too few missing messages](paced-link-understates-missing-count.md)
- [A connected camp is listed as unreachable behind a very lossy metered link (open)](reachability-late-on-starved-links.md)
- [A neighbour's restart made a cut-off camp reachable](restart-hides-unreachable-camp.md)
- [A server with 185 missing messages reported none](short-backlogs-are-not-counted.md)
- [A station with a cut link was catching up for ever after a restart](station-with-cut-link-catches-up.md)
- [A private message whose key was destroyed vanished](unreadable-message-unreported.md)
- [An empty disk reported a complete history when the last origin's log was named](up-to-date-at-name-of-last-log.md)
- [A camp was up to date while a long message took minutes to reach it](up-to-date-during-long-transfer.md)
- [A camp is up to date while a long message trickles in](up-to-date-during-slow-transfer.md)
- [A camp was up to date while its message waited for a net](up-to-date-while-message-waits-for-net.md)
- [A camp is up to date while a message waits further away](up-to-date-while-message-waits-further-away.md)
- [A server said "up to date" while it knew of 85 missing messages](up-to-date-with-known-missing-messages.md)
