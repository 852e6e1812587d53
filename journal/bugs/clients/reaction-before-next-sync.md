# A reaction before the next sync acknowledged the text before an edit

**Found by** a model that retested the fix of [acknowledgements of an earlier text](acknowledgement-of-earlier-text.md), which had caused it.

**How it showed.** A bot read "Take the south ford" in a sync response and reacted before its next sync. The server recorded an acknowledgement of "Take the north bridge".

**Cause.** A reaction names the original, and the server took a device to have only what its last sync token covered. It also guessed where it did not know: after its own
restart, for a service token, and when a correction had been withdrawn. Another model found it wrong for a held correction too, which an initial sync bundles.

**Fix.** A reaction acknowledges the current text or nothing. The device has that text if its sync token covers the last correction or withdrawal, or if its TCP has
acknowledged every byte of a response with it and has not reset the connection. Otherwise the reaction gets 409, which says what to do.

**Rejected.** Counting a response as received once it is written, which after a dropped connection confirms a text that nobody saw. Taking the client's close as proof, since
a FIN that an outage has delayed arrives after the response was written. Deferring the reaction until the next sync, for which a bot that awaits its reaction waits for ever.

**Cost.** Behind a reverse proxy, whose TCP proves nothing, a reaction before the next sync is refused. A connection that has carried an edit stays open for up to 5 s more.
One `ioctl` needs `unsafe`.

**Limits.** Two histories give the server the same requests: a device that queues a reaction offline and syncs an edit before it sends it, and one that reacts to the edit. So do a client
and a tunnel that accepts a response and then drops it. Matrix has no field for the text on screen.

**Failed attempt.** Counting a reaction only for the text of the event that it names. Clients show an edit in place of its original and react to the original, so their users could no longer
acknowledge a corrected order. The queued reaction was right with it, but on real processes a bot that had read "Take the south ford" acknowledged the north bridge again, and seven tests failed.

**Tests.** `reaction_before_the_next_sync_acknowledges_the_text_of_the_last_response` and `reaction_is_refused_while_the_response_with_the_edit_may_be_lost` in the daemon's `corrections.rs`.
`known_issue_reaction_that_was_queued_before_an_edit_acknowledges_that_edit` shows the queued reaction.
