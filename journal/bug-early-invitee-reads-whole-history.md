# An invitee of 3ade0ca gets a large room's whole history after a disk loss (open)

**Found by** reading the code, and reproduced in the directory's test cluster.

**How it shows.** A server was invited to a private room of over 12 servers by a server of 3ade0ca, and loses its disk. It then shows the messages from before its last 100 too.

**Cause.** That invitation has no frontier, and a recovering subscriber has to fetch every message that names the room.

**Why it stays.** Take a message that is older than the invitation and is not in its history. Either the inviter had shown it and left it out, or its origin was cut off, and it reached the invitee later through the
subscription. The logs are the same in both cases, since only the lost disk recorded the difference. Hiding it would lose a delivered message in the second case, which is worse than showing a member more of its room.

**Tests.** `known_issue_invitee_of_an_earlier_release_gets_whole_history_after_a_disk_loss` in `directory/tests/invitations.rs`.
