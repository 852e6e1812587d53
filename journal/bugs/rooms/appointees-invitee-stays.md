# The invitees of a removed administrator's appointee stayed

**Found by** a model that retested the undoing of a removed administrator's changes on real processes. The second cause is from reading the code.

**How it showed.** A removed, cut-off administrator invited and appointed a user, who invited others. After the cut that user was removed, but those others stayed and read on.

**Cause.** Their joins overtook both invitations. A join had only the marks of its own invitation, whose author the remover's server did not yet know as revoked, and it examines only new marks.
Also, a second appointment of an undone appointee gave that user an ID that was not revoked.

**Fix.** A join or change also has the marks of the administrators behind its author, and of theirs in turn, so one merge has the whole chain. An ID now depends separately on the number of a user's reversals,
and every undone change of that user revokes the IDs from before the last reversal.

**What remains.** The chain ends at a user who is no longer an administrator, since that exit would need all remaining administrators beside it. Another model showed this on real processes
(`known_issue_invitee_of_a_demoted_appointee_stays_if_its_join_overtakes_the_appointment`). No fix was tried.

**Cost.** In an unsigned room, about 20 bytes in a join or change for each administrator in that chain.

**Tests.** `join_of_an_appointees_invitee_that_overtakes_both_invitations_is_undone` and `invitation_by_a_user_whom_a_removed_administrator_has_appointed_twice_is_undone` in `directory/tests/revocations.rs`.
