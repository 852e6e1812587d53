# A second restore showed a withdrawn order as valid

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** `thicket restore` was run twice before the withdrawal had returned.

**Cause.** [The first restore](restore-shows-withdrawn-text.md) keeps the tombstone and not its withdrawal, and only tombstones with a withdrawal were applied.

**Fix.** A shown tombstone is left out only if its withdrawal is discarded.

**Tests.** `withdrawn_text_stays_deleted_in_a_second_restore` in the server's `tests/recovery/restores.rs`.
