# Camps of 3ade0ca that follow only urgent messages end a renewal (open)

**Found by** the model that added the announcement of such a switch, by reading it.

**How it showed.** A message's recipient is off, and its holder is gone. Every reachable camp of the room, and at least three, has switched to its urgent messages and still runs 3ade0ca. The origin makes no
new copy, and reports nothing unsent. Once they have upgraded, it does.

**Cause.** That release tells only its ancestors in the trees of a switch. An origin receives the same frames whether or not such a camp in another branch has switched.

**Test.** `known_issue_members_that_do_not_announce_their_switch_to_urgent_messages_end_renewal`.
