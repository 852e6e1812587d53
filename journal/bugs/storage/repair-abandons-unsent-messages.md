# A repair abandoned intact, unsent messages

**Found by** a model that tested storage independently.

**How it showed.** One flipped bit in an empty table made `unsent_count` fall from 5 to 0, and the messages were never delivered. The same repair forgot `room follow` settings and the budgets that were spent.

**Cause.** The repair deleted the protocol's whole state, to make it release every message again. Only neighbours could then say how long the own logs were.

**Fix.** A repair keeps all readable state. It leaves a summary of each log's stored messages, from which the next start restores lost logs and applies their lineage records. Lost rooms, relations and acknowledgements are derived again from the stored messages, without the network. A second table keeps where each log has expired, so a refetch shows no expired text.

**Failed attempts.** Restoring a lost own log with nothing marked as shown left a permanent gap for messages that had all returned. The sweep showed that a refetch stored expired text again.

**Cost.** One row for each log that retention has touched. An own log of several stripes whose state is lost before a later header names it is restored without its placement.

**Tests.** `every_page_is_repaired_twice_without_losing_readable_facts` in the server's `tests/recovery/pages.rs`, and `unsent_messages_stay_counted_after_loss_of_protocol_state` beside it.
