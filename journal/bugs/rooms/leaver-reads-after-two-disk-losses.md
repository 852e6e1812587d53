# A user who had left reads a later text

**Found by** the fuzzer, on `--rooms` seed 400316452.

**How it showed.** A user left a private room. Another camp and then the user's own were wiped. The user's camp ended with that
user as a member, and showed a text whose origin knew of the leave.

**Cause.** Not traced. The seed passes at e005fc88 and 4e21c1ce, and fails at af8dd341, which lies between them, so it depends on
timing. A regression is not excluded.

**Fix.** None was tried.

**Test.** `known_issue_user_who_had_left_reads_a_later_text_after_two_disk_losses`.
