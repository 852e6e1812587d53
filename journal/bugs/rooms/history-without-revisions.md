# A private room's history lacked corrections and withdrawals

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** An invitee showed an order without its correction. A server that returned to a room, a direct one included, went on showing text that was withdrawn during its absence. No page said that history was missing.

**Cause.** The history skipped a message that did not fit and went on with older ones. It had nothing for the messages from before an exit, and direct rooms had no history.

**Fix.** The history is a suffix in the order of ranks, and its truncation sets `has_earlier`. A request for more is refused, since a retest found that clients would repeat it for ever. A returning server is also sent the revisions that it has missed of what it may have. A direct room sends all that was missed.

**Cost.** A returning server can get the correction of a message from before its first invitation, as a member that stays does.

**Tests.** `history_is_a_suffix_within_its_limits_and_reports_what_it_omits` in `directory/tests/invitations.rs`, and `returning_server_gets_the_revisions_of_what_it_has_shown` in the simulator's `relations/history.rs`.
For the page, `test_direct_message_that_was_withdrawn_during_its_recipients_absence_is_gone` in `tests/clients/test_page_corrections.py`.
