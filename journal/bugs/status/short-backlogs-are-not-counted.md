# A server with 185 missing messages reported none

**Found by** a model that tested the protocol's core independently.

**How it showed.** After a cut of 30 minutes in which ten origins each sent 20 messages, `missing_count` was 0 and `catching_up`
false throughout the catch-up. Servers behind the returning one knew of no backlog of any length.

**Cause.** A server learned of a backlog only from an `Extent`, which is sent for a log that is over 24 numbers behind, and only
to the direct requester.

**Fix.** A supplier reports its whole catch-up for a link in the optional record `Backlog`, and parents pass it down each tree. An
`Extent` for every log was rejected: it costs a record for each of 300 logs, and changes which filtered ranges are due. From the
end of a cut until a report could have arrived, a server says that it is catching up. The first version timed that wait at each
server alone, and one that was two hops behind a 100 bps link said "up to date" for a few seconds; a waiting parent now tells its
children. A report costs about 30 bits on a leaf's link and up to 200 on another, at most every 30 s. A neighbour of the previous
release sends none.

**Test.** `servers_behind_a_healed_cut_report_short_and_long_backlogs` in `thicket-sim/tests/simulation/status_accuracy.rs`.
