# A connected camp is listed as unreachable behind a very lossy metered link (open)

**Found by** the fuzzer's comparison of statuses with the faults, on seed 200100981.

**How it showed.** A camp with a working link was listed as unreachable for over 30 minutes. No message crossed that link in that time, so the status was true of the session, though not of the link.

**Cause.** The link lost 30% of its frames. The camp spent the margin of its allowance before the neighbour had confirmed its ledger, and could then send one handshake message in 18 minutes.

**Why it stays.** Until that confirmation, a first start looks the same as a start on an empty disk whose predecessor has spent all but [the margin](../links/dials-exhaust-unconfirmed-margin.md). Any further frame
exceeds the budget in the second history.

**Test.** `known_issue_server_stays_unreachable_after_a_start_on_a_lossy_metered_link`. The other seed of this find had [another cause](idle-link-on-shared-modem-probed-late.md).
