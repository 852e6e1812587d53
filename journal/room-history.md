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
