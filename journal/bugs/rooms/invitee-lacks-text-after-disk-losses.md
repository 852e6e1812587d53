# An invitee lacks a text that its inviter had not shown yet

**Found by** the fuzzer, on `--rooms` seeds 400325740 and 400352998.

**How it showed.** An invitee never got a third camp's text that its inviter had not shown at the invitation. The first seed has
several disk losses.

**Cause.** Not traced. Both seeds fail at e005fc88 too.

**Fix.** The mechanism was [replaced](../../room-history.md). Both seeds pass since, which does not prove that their cause is gone.

**Test.** The first seed, in `seeds_in_which_invitees_lacked_messages_after_disk_losses_pass`.
