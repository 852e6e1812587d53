# An invitee lacks a text that its inviter had not shown yet

**Found by** the fuzzer, on `--rooms` seeds 400325740 and 400352998.

**How it showed.** An invitee never got a third camp's text that its inviter had not shown at the invitation. The first seed has
several disk losses.

**Cause.** Not traced. Both seeds fail at e005fc88 too.

**Fix.** None was tried.

**Test.** `known_issue_invitee_lacks_a_text_from_around_its_invitation_after_disk_losses`.
