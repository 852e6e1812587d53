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

**Still open.** A read that passes the deleted row while the feed's end is under 256 rows ahead adds no preview, and the next read trusts that position.
The tester's readers that connected just as the burst was stored hit this in 2 of 4 runs. The cursor has to record such a row, as a Matrix token does.

**Tests.** `reader_that_missed_the_preview_of_a_held_order_gets_one_ahead_of_backlog` and `limited_sync_previews_an_order_whose_first_preview_an_earlier_sync_skipped`.
