# An invitee shows a text without its correction

**Found by** the fuzzer, on `--rooms` seed 400302079.

**How it showed.** The author of a text and its correction invited another camp, and lost its disk 17 s later. The invitee showed
the text and never the correction.

**Cause.** Not traced. The history went in two enclosures, and probably only the first had left the inviter.

**Fix.** None was tried.

**Test.** `known_issue_invitee_lacks_a_correction_if_its_inviter_loses_its_disk_during_the_invitation`.
