# Bugs: rooms

- [An account never got the invitations from before it was added](account-added-after-invitation.md)
- [Nobody could learn who had acknowledged a former member's order](acknowledgement-after-author-leaves.md)
- [An acknowledgement is missing after both camps of a room lost their disks](acknowledgement-missing-after-both-disks.md)
- [The invitees of a removed administrator's appointee stayed](appointees-invitee-stays.md)
- [A removed administrator took the room during a cut](authority-of-former-administrator.md)
- [A joiner got an order without its correction](backfill-depth-for-each-log.md)
- [A restart forgot whose the unsent private messages were](backlog-forgets-private-users.md)
- [A large room's invitee missed a text whose origin's clock had stepped back](clock-step-hides-text-from-invitee.md)
- [An unrelated dead camp kept private rooms closed](dead-camp-keeps-private-rooms-closed.md)
- [A list of users that a cut had delayed counted as current](delayed-user-list-is-complete.md)
- ["Who has it?" confirmed an order that reached nobody](delivery-confirms-wrong-servers.md)
- [A delivery query never reached some servers that had the message](delivery-query-skips-servers.md)
- [A server whose leave was destroyed stayed in a room that the others had left](destroyed-leave-keeps-abandoned-room.md)
- [A direct message was accepted and never shown](direct-message-lost-at-leave.md)
- [A forwarded message was dropped](enclosed-message-dropped.md)
- [A former member dropped the acknowledgement of a later invitee](former-member-drops-acknowledgement.md)
- [A former member showed a gap in place of a withdrawal](former-member-shows-gap-for-withdrawal.md)
- [A seeded room's history omitted its former camps](history-omits-former-camps.md)
- [A private room's history lacked corrections and withdrawals](history-without-revisions.md)
- [An invitee lacks a text that its inviter had not shown yet](invitee-lacks-text-after-disk-losses.md)
- [An invitee missed messages for good](invitee-misses-messages.md)
- [An invitee missed messages that neither its inviter nor their origin sent](invitee-misses-unforwarded-messages.md)
- [An invitee shows a text without its correction](inviter-wiped-between-enclosures.md)
- [A camp that joined an open room missed every second message of a busy origin](joiner-skips-striped-origin.md)
- [Joining thousands of open rooms took gigabytes](joining-many-rooms-memory.md)
- [A camp with a new key never got the room key of a closed camp](key-of-closed-origin-never-requested.md)
- [A removed user read later messages of a signed room](key-passed-to-removed-user.md)
- [The documented key replacement lost a direct message and an acknowledgement](key-replacement-loses-messages.md)
- [Creating a large private room stalled the federation](large-room-floods-key-grants.md)
- [An invitee of a large private room got its whole history](large-room-invitee-reads-whole-history.md)
- [Each message of a large private room crossed a new invitee's link twice](large-room-messages-cross-invitee-link-twice.md)
- [A user who had left reads a later text](leaver-reads-after-two-disk-losses.md)
- [An urgent text overtook the removal of one of many administrators](long-removal-is-overtaken.md)
- [Any member acted as administrator during a handover](member-administers-during-handover.md)
- [An administrator who was removed during a cut removed the remover, and stayed](mutual-removal-is-undone.md)
- [A new account inherited an earlier account's invitations and roles](new-account-inherits-rooms.md)
- [A server that joined an open room showed withdrawn text](open-room-joiner-shows-withdrawn-text.md)
- [One oversized room record blocked a camp for good](oversized-room-record.md)
- [A text that was read as a preview undid a later leave of a direct room](previewed-text-undoes-leave.md)
- [A leave from a lost disk closed a direct room in which its user had written since](recovered-leave-undoes-direct-room.md)
- [An inviter that was recovering its disk forwarded only the latest texts of a cut](recovering-inviter-forwards-only-latest-texts.md)
- [A refused request for an urgent direct room rejoined the normal one](refused-direct-room-is-joined.md)
- [A camp that a restored server invited again kept a withdrawn text](reinvited-camp-keeps-withdrawn-text.md)
- [A Matrix client missed late messages in a room that it had left before 16 others](rejoin-after-many-leaves.md)
- [A delivery query confirmed a camp that had only relayed the message](relay-confirms-unshown-order.md)
- [Removing a misspelt name reported success](removal-of-unknown-user.md)
- [A removed user's camp does not learn of the removal](removal-unknown-at-removed-server.md)
- [A camp that was removed from a seeded room showed later messages](removed-camp-shows-later-messages.md)
- [A removed user kept a camp in an open room](removed-user-keeps-camp-in-open-room.md)
- [A sync showed a removed user as joined again](removed-user-shown-as-joined.md)
- [A removed administrator's changes stayed if the remover's camp lost its disk](remover-forgets-revocation.md)
- [A repeated acknowledgement lost its key](repeated-acknowledgement-loses-key.md)
- [Joining an open room sent a private room's history again](replay-resends-private-history.md)
- [An open room kept the administrator of a retired camp](retired-administrator-locks-open-room.md)
- [A camp that had once lost its disk read all of a later absence from a large room](returned-camp-reads-its-absence.md)
- [A camp that returned to a room showed withdrawn and uncorrected texts](returning-camp-misses-revisions.md)
- [An inviter never sent the texts that it wrote while its invitation was on a lost disk](rolled-back-inviter-omits-own-texts.md)
- [In a large room, the invitee of a new administrator missed the latest texts](second-invitee-misses-history.md)
- [A seeded room named `seeded-0` got the messages for another room's `path_id`](seeded-name-shadows-path-id.md)
- [`restricted = true` was ignored](seeded-restriction-ignored.md)
- [A seeded room captured a private room's name](seeded-room-captures-name.md)
- [A withdrawn message vanished from a signed room](signed-room-drops-tombstones.md)
- [An unban in a private room answered 200 to any member](unban-by-member-succeeds.md)
- [An unban in a private room left its user removed](unban-keeps-user-removed.md)
- [A user whose appointment was undone could never administer the room](undone-appointee-stays-revoked.md)
- [A destroyed appointment voided a removal and withheld messages](unprovable-removal.md)
- [A request for an urgent direct room returned a normal one](urgent-direct-room-is-normal.md)
- [A camp that followed only urgent messages for a while kept an uncorrected text](urgent-only-camp-misses-correction.md)
- [An urgent private message had no preview](urgent-private-message-without-preview.md)
- [An urgent text to a new invitee waited for the whole backlog](urgent-text-waits-for-invitation.md)
- [`user join` reported success without joining](user-join-does-nothing.md)
- [An old list of users is taken for the answer to a later request](user-list-answers-earlier-request.md)
- [A withdrawal at a recovering inviter erased its invitee's history](withdrawal-during-recovery-erases-history.md)
- [A signed room ignored a withdrawal whose key had been replaced](withdrawal-ignored-after-key-replacement.md)
- [Each withdrawal sent an invitation's whole history again](withdrawal-resends-history.md)
