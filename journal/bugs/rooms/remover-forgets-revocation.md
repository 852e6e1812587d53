# A removed administrator's changes stayed if the remover's camp lost its disk

**Found by** the design of [the undoing](authority-of-former-administrator.md).

**How it showed.** A camp removed a cut-off administrator, lost its disk and caught up. What that user had done during the cut then took effect.

**Cause.** Only the lost disk knew whose changes to undo, and which of them the remover had already had.

**Fix.** The [notice](mutual-removal-is-undone.md) that follows the removal has both, and returns with the server's own log. It takes effect once the server has caught up, and exempts the changes that it lists.

**Rejected.** Letting it take effect at once. Records return in any order, so the server could undo a change that another administrator has made too, and that had stood before the loss.

**What remains.** A change that arrives before the server has caught up stays (`known_issue_removed_administrators_change_stays_if_it_arrives_while_the_remover_catches_up`). A remover that a cut leaves without a majority of the camps catches up only when that cut ends. All changes stay if the notice is destroyed
or the remover knew over 500 changes of that user. A reversal is derived from the states before and after one merge, and a refill does not repeat the merges in their order.

**Test.** `remover_that_has_lost_its_disk_undoes_just_the_changes_that_it_never_had` in `directory/tests/revocations.rs`.
