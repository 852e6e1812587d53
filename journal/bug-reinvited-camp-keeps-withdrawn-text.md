# A camp that a restored server invites again keeps a withdrawn text (open)

**Found by** the fuzzer, on `--rooms` seed 200020495.

**How it showed.** A camp was removed from a private room, and a message that it had shown was then withdrawn. Its origin was
restored from an earlier backup and invited the camp again during a partition. The camp went on showing the text.

**Cause.** Probably the invitation's history lacked the withdrawal, which the restored server did not have back yet. That is not
confirmed.

**Fix.** None has been tried.

**Test.** `known_issue_server_that_a_restored_origin_invites_again_keeps_withdrawn_text`.
