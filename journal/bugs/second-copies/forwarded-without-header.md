# A forwarded message was shown nowhere once its origin was gone

**Found by** a model that tested message history independently.

**How it showed.** A new server with one neighbour off reported `forwarded: true` and no unsent message, and died. The others held its message for good.

**Cause.** A log's header can follow its first messages by two minutes, and the count of unsent messages ignored lineage records.

**Fix.** The backlog tracks lineage records. A message stays unsent until a neighbour has stored it and each record before it.

**Cost.** The first messages after a start are reported as forwarded only with their header. One that travels in a `Name` or `Successor` is confirmed by that record's
acknowledgement, and so costs no airtime.

**Test.** `message_is_unsent_until_header_of_its_log_is_forwarded`.
