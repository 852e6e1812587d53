# A signed room ignored a withdrawal whose key had been replaced

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** A camp withdrew an order and later replaced its key. A server that got the withdrawal only then, after a cut, a lost disk or a return to the room, went on showing the order.

**Cause.** A replaced key may be stolen and an erasure is final, so its signature alone must not erase anything. Nothing else vouched for the withdrawal, and the receiver dropped it.

**Fix.** Such a withdrawal stays pending. Each server that has verified it earlier, and could withdraw its target itself, confirms it in a record under its own present key. It does so again
when its own key changes, or when a private room gains a server. A confirmation under a replaced key has no effect. The first start of this release takes the withdrawals that are shown as verified.

**Cost.** For each confirming server, one signed record with about 25 bytes for each unexpired withdrawal of the replaced key. In an open room it goes to every server. 3ade0ca ignores it.
A thief's withdrawal that reaches an administrator's server before the roster update does now applies on every server, where it used to apply only on those without the update.

**What remains.** No server with authority may have verified the withdrawal, as when the author's camp is the only one with an administrator and loses its disk and its key together. Every
server then has exactly the bytes that it would have if the thief of that key had written the withdrawal, which must not apply. The word of another member does not tell the two apart,
since the thief needs a modified server anyway. The withdrawal is reported as a gap after 6 hours.

**Failed attempt for what remains.** Accepting the replaced key's signature made that case pass, and let the thief erase an order (`thief_of_replaced_key_withdraws_nothing`).

**Confirmed forgeries.** The promise that a replaced key's withdrawals no longer apply holds for its signature. It cannot also hold for a withdrawal that an administrator's server has applied before the update. That server has the same bytes whether
the thief wrote it or the camp did so just before it lost its disk and key, and in the second case the text has to be erased everywhere. It has also replaced the text by a tombstone already.

**Tests.** `directory/tests/confirmations.rs`, with `known_issue_withdrawal_is_ignored_if_only_administering_server_loses_disk_and_key` for what remains.
