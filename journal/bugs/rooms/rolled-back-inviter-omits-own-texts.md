# An inviter never sent the texts that it wrote while its invitation was on a lost disk

**Found by** the room fuzzer, once its check of invitees covered inviters that lose a disk (`--rooms --seed 100001222`).

**How it showed.** A server went back to a state from before its invitation, and wrote in the room. The invitee never got that text.

**Cause.** The returning invitation made the server forward other origins' messages again, but not send its own.

**Fix.** It treats its own recovered invitation like any other server's.

**Failed attempts.** At first such a text was still left out if it ranked below the inviter's oldest message and was not among the room's last 100. The fuzzer found that once it had a history limit of 3 (`--rooms` seed 300000620).

**Tests.** `inviter_sends_text_that_it_wrote_while_its_invitation_was_on_a_lost_disk` in `directory/tests/invitations.rs`.
