# An old list of users is taken for the answer to a later request

**Found by** a model that retested [the dating of such lists](delayed-user-list-is-complete.md). It is open after a restart of the requester, for which no fix was tried.

**How it shows.** A cut holds an answer, and an account is added meanwhile. If the requester restarts and asks again, the old list is `complete` for 15 minutes.
If an administrator removes the new user from an open room, and the cut ends within the 15 s that this waits, the removal gets 404 `unknown_user`.

**Cause.** An answer does not name its request, and the time of the first request is only in memory. A removal sends no request of its own while an earlier one is unanswered.

**Partial fix.** A removal no longer takes an answer as proof while an earlier request is unanswered. It succeeds, and the user is listed as unverified if no list has that user.

**Tests.** `removal_is_not_refused_on_the_answer_to_an_earlier_request` and `known_issue_answer_to_a_request_from_before_a_restart_is_complete` in the daemon's `user_lists.rs`.
