# A reaction acknowledged an edit that a limited sync had skipped

**Found by** a model that retested the fix of [reactions before the next sync](bug-reaction-before-next-sync.md).

**How it showed.** A bot that had only "give 50 mg" reacted, and the author saw "give 5 mg" as acknowledged.

**Cause.** Every position before the sync token counted as received.

**Fix.** The server remembers the range that a device's limited syncs have skipped in each room. An edit there counts only if a response has had it.

**Rejected.** Keeping that range in the token. After a restart the server has forgotten the responses, so a client that had filled the gap could never react.

**Limit.** The range is in memory, so after a restart the token decides again.

**Tests.** `reaction_is_refused_until_the_client_fetches_an_edit_that_its_sync_has_skipped` in the daemon's `corrections.rs`.
