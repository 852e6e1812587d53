# A removed administrator took the room during a cut

**Found by** the design of signed rooms, and for unmodified servers by a model that tested rooms independently on real processes.

**How it showed.** The creator removed an administrator whose camp was cut off. That user then removed the creator and invited an outsider, who had the room alone after the cut.

**Cause.** Marks have no author and no order, so both sides' changes took effect.

**Fix.** The administrator's own server knows who made which change, and when. The removal or demotion of another camp's administrator now has its author and its time. On receiving it, that server reverses the
administrator's later invitations, grants of roles and lifted restrictions, and those of the local users whom they empowered. It also cancels their removal or demotion of the remover. The reversals are ordinary
marks, so every server converges as before, one of 3ade0ca included.

**Rejected.** Reversing every removal by that administrator would let back in a user who was removed for good cause. For two administrators who remove each other, each removal is promised to win over
the other, so either both lose the room or one removal is ended. A rule of seniority would give a removed creator the same takeover. The order of the clocks gives the result that the two requests would have had without the cut.

**Cost.** About 25 bytes in each such removal, and up to 256 stored changes for each room that has administrators in several camps. If the clocks differ by more than the time between two mutual removals, the later one wins.
The first remover is out of the room until the reversal arrives.

**Tests.** `directory/tests/revocations.rs`.

## Modified servers (open)

In a signed room, a modified server can post despite a restriction, and use the authority of a demoted administrator. The thief of a replaced key can sign messages that are shown as history.

No receiver can refuse these. An unmodified server that is cut off when the restriction, the demotion or the new key is made accepts the same requests, and confirms them. Its log then has exactly the bytes
that the modified server sends: the same sequence numbers, times and signatures, and no sign of the change. A frontier in the change, with a refusal of all that follows it, would thus discard confirmed messages and
removals of a camp that was merely cut off. The reversal above needs the server's cooperation. The remedy is to remove that camp's users from a private room, or to retire the camp.

**Tests.** `known_issue_modified_server_posts_in_restricted_room` and `known_issue_modified_server_keeps_authority_after_demotion` in `directory/tests/signed.rs`.
