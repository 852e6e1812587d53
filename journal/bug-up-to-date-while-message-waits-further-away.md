# A camp is up to date while a message waits further away (open)

**Found by** the fuzzer's comparison of statuses with the disks, on seed 200020160.

**How it showed.** A camp reported no delay and nothing missing for 30 minutes, while it lacked a message that had left its
origin.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `known_issue_server_is_up_to_date_while_a_message_waits_further_away`.
