# Creating a large private room stalled the federation

**Found by** a model that tested rooms independently on real processes.

**How it showed.** One invitation of 60 camps at 300 bps delayed other rooms by 17 minutes.

**Cause.** Each invitee wrapped the key for every other one before its automatic answer.

**Fix.** An answer or a join that would need a grant for more than 8 servers relies on the grant of the server that drew the key, and wraps it only once.

**Failed attempts.** Recording a grant's recipients as holders made one server's order wait for another's log. Sending no grant at all left a wiped server unable to read its own log, so it missed its lost subscription.

**Cost.** An answer that overtakes the invitation is pending until that arrives.

**Tests.** `answers_to_a_large_invitation_do_not_wrap_the_key_for_every_server` in `directory/tests/grants.rs`.
