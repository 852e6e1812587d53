# A direct message was accepted and never shown

**Found by** a model that tested rooms independently on real processes.

**How it showed.** Both users left and one wrote again, or a message crossed the other's leave. The same happened after an account was disabled, left and was enabled.

**Cause.** Only a sender that knew of a leave invited again. Enabling an account skipped the rooms that it had left.

**Fix.** The receiver ends its user's leave when it first shows a text of the peer that is later than those before the leave. The leave's record has that rank, so texts that return after a disk loss do not count. A server that has left also answers a peer that returns. Enabling applies to every room.

**Failed attempts.** At first any new text ended a leave of an earlier release, which has no rank, so a restore undid such a leave. The first start now records its rank.

**Cost.** A few bytes in each such leave.

**Tests.** `direct_text_ends_a_leave_that_its_sender_did_not_know_of` and `account_that_is_enabled_after_its_leave_gets_direct_text` in `directory/tests/invitations.rs`.
