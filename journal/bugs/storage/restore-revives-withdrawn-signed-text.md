# A restore brought back a withdrawn order of a signed room

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** The origin withdrew an order and later replaced its key. A server that restored an earlier backup showed the order as valid.

**Cause.** A withdrawal under a replaced key does not apply, since the key may be stolen.

**Fix.** A server records each withdrawal that it has verified, and a restore carries that over.

**Cost.** About 20 stored bytes for each withdrawal in a signed room. Other servers rely on a [confirmation](../rooms/withdrawal-ignored-after-key-replacement.md).

**Tests.** `verified_withdrawal_applies_after_retirement_and_restore` in `directory/tests/confirmations.rs`.
