# A removed user's camp does not learn of the removal

**Found by** the fuzzer, on `--rooms` seed 400301078.

**How it showed.** The remover's camp was wiped twice, the relay once, and the removed user's camp was restored to before the
removal. The remover's camp recovered the removal, but the other still listed its user as a member.

**Cause.** A scripted test of this sequence has the same result, and the seed's protocol log agrees with it: every copy of the record for the removed camp was destroyed, and the remover's camp recovered the
mark from a later record that only it receives.

**Fix.** None was tried. The remover could send an exit notice when an own record ends a membership without naming that server.

**Test.** `known_issue_removed_users_server_does_not_learn_of_the_removal_after_disk_losses_at_both_servers`.
