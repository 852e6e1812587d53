# The history of private rooms

[The specification](../docs/protocol/room-history.md) has the design as built. A model wrote this entry and the tests.

## The problem

In 0.3.0 the inviter, every origin and up to three other members pushed history, and each guessed what the receiver held from what it had happened to see: the rank at which it learned of an exit, the invitations that it
remembered, the log ends and exit frontiers that the receiver had reported. A server that had not seen the event guessed wrong in one of two directions. Scripts on real processes showed five such cases without any fault.

| Case | The guess |
|---|---|
| A returning author sent its old texts to a newcomer | A member without a known frontier is owed the last 100 messages of *my* history |
| A returning camp read more of its absence, and all of it after a disk loss | Only a first invitation limits a subscription |
| A returning camp never got a correction | Without a recorded exit, it has only the texts that name it |
| It was sent every correction of its absence | Without a recorded exit, it has every text of a large room |
| An urgent-only camp kept an uncorrected text | It shows only urgent texts |

## Options

Only the chosen design was built. The sizes of the others are estimates.

| Option | Why not |
|---|---|
| A frontier for each membership in the room's state | It grows with members times writers: about 5 kB for 50 camps that were invited one by one, in every whole state |
| A new key at each invitation, and no earlier keys | It would also bind modified servers. But each origin wraps a key for each member, and an enclosure needs the original ciphertext for relays and signatures |
| A start and an end marker from each origin | One message for each origin and change, and none from a dead origin |
| The invitee backfills every origin from the frontier | A quiet origin has no position, so all its logs would be examined, for up to 200 origins |
| The invitee requests everything, concurrent texts too | It cannot know that a cut-off origin has written, so it would have to poll. A duty that follows from the state needs no round trip |
| A request that lists the ranges which the receiver shows | Ranks fall after a disk loss, and log positions need lineage that the responder may lack. A wrong range leaks a correction's text |
| **One clock value for each change, and offers of revision IDs** | Chosen |

The observation behind spans is that a Lamport clock can carry a fact. If a change raises the clock, a message says by itself whether its origin could have known of that change. No vector is needed for the safe direction.
The frontier remains for the other direction only, so that a cut-off origin's messages are not taken for history.

For the urgent-only camp, a fetch at the switch back would have left the wrong text in place for as long as the switch lasts, and needs a responder. The room's urgent alias now matches corrections, which is one line.
The price is that all of the room's corrections cross that camp's link, at normal priority.

## What failed

- **Spans alone.** A concurrent message then came only by enclosure, without a preview, and not at all while its rolled-back origin knew nothing of its loss. A subscription now also shows what is outside the invitation's frontier.
- **Concurrent invitations** get the same boundary, so one invitee's text is within the other's span although its origin knew nothing. The inviter now passes on records with such a boundary, and the invitee backfills a server
  that it learns of from a whole state.
- The new oracle found an older leak on its 35th seed: a tombstone that had waited for its key bypassed the limit, and showed who had written when.
- It found another on seed 2121: an inviter that had lost its own leave entitled its invitee to all that was written since. A removed administrator in a cut does the same. A boundary now names its server, and an origin
  sends nothing from after that server's span. That also removed the rule for two invitations with one boundary.
- **Requests only to members.** On seed 2596 the only holder of a withdrawal left between the query and the request. A request now reaches a former member under a key of its own.
- **Offers only after a query.** On seed 3006 the inviter left before the returning server had heard of either change, so no query went to it. A member now also offers when it sees a return.
- **Any revision of a shown correction's target.** A model that tested real processes had a returning camp fetch a superseded correction from its absence, which 0.3.0 had not sent. The oracle had the same mistake. An offer now has the clock.
- **Spans by name.** The same model had a new account read the hidden messages of an earlier one with its name. Earlier spans now count only while the name has had one account.
- **Only the two senior members offered other origins' revisions.** A member that has returned can have older ones, so every member offers those from before the oldest span.

## Results

The first three rows are from b3cc4e34 before its last rebase, and so precede the last six corrections above. `new-rooms` has no later invitation, so it shows only what a creation costs.

| Measure | 0.3.0 | Now | Source |
|---|---|---|---|
| The five scripts, with their three variants. The one for an upgrade ran from 0.3.0, and not from 0.2.0 | All fail but that one | All pass | Real processes, once each |
| `new-rooms`, seed 501: p99 of all, and of small rooms; wire bytes | 63.5 s, 92.5 s; 149.2 MB | 60.6 s, 89.1 s; 148.2 MB | Simulator |
| Enclosures and room records in 56 `--rooms` seeds from 300000501 | 91, 2,307 | 101, 2,408 | Simulator |
| Lines of `directory`, without tests | 7,693 | 8,177 | |
| Fields of `RoomExtension` | 34 | 26 | |
| Reads of a room's whole history | 7, one for each invitation | 3: at the upgrade, after a disk loss in a room that has had a later invitation or an exit, and on a return to an open room | |

The module has grown, although it was meant to shrink. The decoder and conversion of earlier releases' entries take 190 lines, and spans also carry the new setting that hides earlier messages.

Each message that is shown in an invite-only room now writes its origin's position, which is one more small row in the same transaction. That was not measured.

## Texts that an exit overtakes

An exit ends a large room's subscription at once, so the texts that were on their way never arrived, as in 0.3.0. A model that tested real processes found that with one cut.

| Option | Result |
|---|---|
| The subscription lasts until each origin's log has passed the boundary | Not built. A quiet or dead origin never passes it, and the server would go on receiving the room |
| A backfill from the last positions at the return, as in an open room | Not built. The whole absence would cross the link, only to be withheld |
| A query at the exit | Not built. Members would send texts to a camp that was just removed, perhaps because it is seized, and where no user can read them |
| **The query after a return has the positions at the exit** | Chosen. With empty positions it also covers a disk that was lost during the absence |

Offers and requests now cover texts, so the same three steps serve a return, a lost disk and the revisions of a window. A request went to every member with an offer, which would have sent each text up to four times. It now goes to
one, and to the next after 15 minutes without progress. The switch back from urgent-only needs no query, since such a camp is sent every revision.

Three cases needed care. A position that an enclosure has set can be ahead of a missing message, so the exit frontier omits it. A concurrent change can lift a text to the exit's boundary, and only its origin can tell that it is still
due. A membership from before 0.4.0 counts from clock 0, so the first version would have offered everything before its invitation. Reading found that, and the fuzzer could not, since it has no old rooms.

A text that reached the members only after their offers, from an origin that had left or died, was never offered. A member now offers the ID of each text of an earlier span when it shows it. That a removed camp gets nothing until it returns
follows from the choice in the table, and stays a known issue.

The fuzzer's oracle excused every text for a server with an exit from a large room. It now demands them once the server is back and a member shows them. With the exit frontier disabled, 3 of 156 seeds with large rooms fail.

## Texts that have expired at the inviter

Spans had narrowed a promise: such texts no longer came from their origins, because the rule for that, the last 100 of the *origin's* history, had also sent a newcomer a returning author's old texts. The invitation now has
the ranks, count and bytes that the inviter's messages leave of the window. An origin counts down its own history with the inviter's function, which stops at the window of its own last invitation. The test of 0.3.0 is back unchanged.

## Layers

21 files called each other in a cycle, counted by method calls. The functions themselves formed none: most files had both a rule that `save_room` applies and an input that calls `save_room`. Moving about 90 items separated those, and the data from both.
`tests/imports.rs` checks imports and calls by name.

| Measure | Before | After | Source |
|---|---|---|---|
| The script with the overtaken texts, and its two variants | The script fails | All pass | Real processes, once each |
| `--rooms` seeds | 1,000 of 1,000 pass, with the weaker oracle | Seeds 0 to 499, and 155 further ones with large rooms, pass | Simulator |
| Lines of `directory`, without tests and forms | 8,177 | About 8,600 | Half of the growth is the headers of 11 new files |
| Reads of a room's whole history at once | 3 | 2: at the upgrade, and on a return to an open room | |

`--rooms` seed 15 showed a withdrawn text on an intermediate build that no longer exists. It passes before and after these changes, so its cause was not traced. It is a test now.

## What remains

1. `directory` is not a crate yet. It imports only `message`, `storage`, `config`, `federation`, `range_set`, `time` and three files of `wire`. Those, with what they import, have to move to a crate below both,
   which widens their visibility and moves four inherent `impl`s. That conflicts with every open change of the core, so it needs a moment without any.
2. The module is about 900 lines above its size in 0.3.0. An invitation's window and the messages outside its frontier are still pushed, by the stored entitlements of `history.rs`. Making them offers would save about 100 lines, for a round trip
   at each invitation. The larger savings are in `revocations.rs`, if authority were derived, and in the 370 lines that convert earlier releases' records.
3. A return to an open room reads its whole history to find each origin's last message. Pages would race with the backfill that moves those messages. Stored positions would replace the read, for one write a message.
4. A returning server is offered the IDs of all revisions from its absences, at about 18 bytes each from up to four members. After a disk loss, its exit frontier stays empty for that membership, so it is offered the IDs of all its texts too.
5. Earlier keys still go to an invitee, so the limits bind only an unmodified server.
6. A room that hides earlier messages relies on a clock step of 1,024. An inviter that is further behind, or has missed another boundary, sets its boundary too low. Messages that it has not received are then readable in a large
   room, or at a camp that has another member.
7. Two cases with disk losses at both servers of a room stay open: a lost removal, and a destroyed creation. Both have scripted tests in the known issues.
