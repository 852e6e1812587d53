# A record that a repair had lost stayed a gap

**Found by** the sweep that damages every page twice.

**How it showed.** A server lost a neighbour's room record with a damaged page, and restarted before that neighbour was reachable.
The record stayed a gap.

**Cause.** The origin probed its second copies with that record, which lay below the server's expired text. Since the [fix of
expired copies](expired-copies-sent-again.md), the origin took every such probe as expired, and neither sent it nor answered requests for it.

**Fix.** Only a message that can expire counts as expired.

**Test.** `every_page_is_repaired_twice_without_losing_readable_facts`.
