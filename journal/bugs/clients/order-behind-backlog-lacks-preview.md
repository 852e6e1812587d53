# An order behind a backlog got no preview

**Found by** a model that tested real processes independently, before any release had early previews.

**How it showed.** A fast link returned with 1,500 texts and an order. Readers that started just afterwards got the order only after all the texts, and a Matrix
client with a timeline limit could get neither the order nor its preview.

**Cause.** The order had been held, so it had a preview row. A cursor beyond that row was taken as proof that the client had the preview. But a read omits
that row once the message is shown, and a limited sync skips it.

**Fix.** A preview row that this read has passed counts only if the read returned it. A Matrix token already lists the previews that its syncs
omitted, and no preview from the first of those on counts.

**What failed.** With only the first half, a message notified again after its early preview, since its own preview row was listed as omitted.

**Cost.** While one preview is listed as omitted, a later one that the client has had can be repeated.

**The rest of it.** A read that passed the deleted row while the feed's end was under 256 rows ahead added no preview, and the next read trusted that position.
Readers that connected just as the burst was stored hit this in 2 of 4 runs. Recording such rows in the cursor would have needed a query for each read from memory.
The invariant is now that a read which passes an urgent preview's position returns the preview or its message: `read_replaced_previews` rebuilds the deleted row.

**Tests.** `reader_that_missed_the_preview_of_a_held_order_gets_one_ahead_of_backlog`, `limited_sync_previews_an_order_whose_first_preview_an_earlier_sync_skipped`
and `reader_that_passes_a_replaced_preview_before_a_backlog_is_stored_gets_it_once`.
