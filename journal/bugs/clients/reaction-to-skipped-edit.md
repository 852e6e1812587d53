# A reaction acknowledged an edit that a sync had skipped

**Found by** a model that retested the fix of [reactions before the next sync](reaction-before-next-sync.md). Another found it for an initial sync and a rejoin. The variants
with a restart and with a proxy are from reading.

**How it showed.** A bot that had only "give 50 mg" reacted, and the author saw "give 5 mg" as acknowledged.

**Cause.** Every position before the sync token counted as received.

**Fix.** The sync token lists the corrections and withdrawals that any limited timeline has omitted, an initial one too. Such an edit counts only if another response has had it,
and the next token then drops it. So both facts outlast a restart. A response that went to a proxy does not count if a later sync omits the same edit.

**Failed attempt.** The first fix kept the skipped range in memory, and only for incremental syncs. After a restart the token decided again.

**Rejected.** A range in the token, with which a client that had filled the gap could not react after a restart. A table, which makes a sync depend on a write.

**Cost.** An index of corrections and withdrawals, and one query for each limited sync. A token lists 32 edits. An earlier one, and any before a token of 3ade0ca, gets 409 unless the
device has fetched it since the server's start.

**Tests.** In the daemon's `corrections.rs`: `reaction_is_refused_until_the_client_fetches_an_edit_that_its_sync_has_skipped`,
`reaction_after_a_restart_counts_only_for_an_edit_that_the_client_has_received`, `reaction_is_refused_after_a_sync_has_skipped_more_edits_than_its_token_lists` and
`reaction_is_refused_if_a_limited_sync_has_replaced_one_that_a_proxy_dropped`.
