# Pages of a room's history omitted a gap

**Found by** a model that tested the clients independently.

**How it showed.** No page had a notice of a disk loss, if it followed an acknowledgement and a page ended just after it. A Matrix client that filled a limited sync never got one that preceded a cut-off camp's backlog.

**Cause.** A backward page looked for gaps only among the rows that had arrived after its own first message. That assumes that the page has the row after which the gap sorts, which fails if that row is skipped or excluded.

**Fix.** A page has every gap whose key is in its range.

**Cost.** Each backward page reads all gap rows, as a forward page does.

**Tests.** `history_pages_of_any_size_have_the_gap_that_follows_an_acknowledgement` and `pages_before_a_limited_sync_have_the_gap_that_precedes_a_late_backlog` in the daemon's `previewed_messages.rs`.
