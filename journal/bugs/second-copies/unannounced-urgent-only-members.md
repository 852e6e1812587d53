# Camps of 3ade0ca that follow only urgent messages end a renewal

**Found by** the model that added the announcement of such a switch, by reading it.

**How it showed.** A message's recipient is off, and its holder is gone. Every reachable camp of the room, and at least three, has switched to its urgent messages and still runs 3ade0ca. The origin makes no
new copy, and reports nothing unsent. Once they have upgraded, it does.

**Cause.** That release tells only its ancestors in the trees of a switch. An origin receives the same frames whether or not such a camp in another branch has switched.

**Failed attempt.** Without the rule of three reachable servers, this test passes, and so does that of [members that joined before the upgrade](later-members-end-renewal.md). But one camp of a large room is
nearly always off. In the simulator, four stations on a 300 bps net wrote once a minute for 12 hours, one member was off, and the gateway was lost. The net was then 77% busy for an hour, against 21%, with messages that
every reachable member had. With 90 days of history that is a week after each such loss, and the stations count all of it as unsent. That is worse than this bug, which ends with the upgrade.

**Fix.** [Acknowledgements](../../durability.md) replaced the rule and the announcement. Recipients are asked what they have, at a few bits a message.

**Test.** `members_that_switched_to_urgent_messages_do_not_end_renewal`.
