# A removed administrator took the room during a cut

**Found by** the design of signed rooms, and for unmodified servers by a model that tested rooms independently on real processes.

**How it showed.** The creator removed an administrator whose camp was cut off. That user then removed the creator and invited an outsider, who had the room alone after the cut.

**Cause.** Marks have no author and no order, so both sides' changes took effect.

**Fix.** Each change of an administrator whom another camp can remove has a mark that identifies its author. The remover's server reverses every such change that is new to it after the removal, by comparing its
state before and after the merge. A user whom that change has invited or appointed is treated like its author. The reversals are ordinary marks with derived tags, so every server converges as before, one of 3ade0ca
included, and a replay or a rollback adds nothing. Of two administrators who removed each other, the one of the senior camp at first ended their own removal. That [broke a promise](mutual-removal-is-undone.md), so both are out now.

**Failed attempt.** At first the administrator's own server undid the changes that its clock dated after a removal or a demotion. That broke the promise that a wrong clock affects only displayed times. A model that
tested it independently on real processes also found six bugs in it:

| Trigger | Effect |
|---|---|
| A fetch of history, or a restore, replays an old demotion | Valid later changes were undone |
| The remover makes the same invitation, appointment or lift | It was undone too |
| A change in the minute of the last one that the remover knew | It stayed |
| The administrator's camp has a backlog | The reversal waited, and the remover sent the invitee its later texts |
| A demotion is corrected during the cut | All later changes were undone |
| The administrator leaves a large room | The removal never arrived, and nothing was undone |

That server cannot know what the remover has seen or done. The remover's does. A model that retested this second design on real processes found four holes in its first version:

| Trigger | Effect | Repair |
|---|---|---|
| The invitee's join, or an appointee's change, overtakes the administrator's record | It stayed | Such a record has the marks of its user's invitation and appointment |
| The administrator is demoted before the removal, or none is named | Nothing was undone | Every removal of another camp's user counts, for all of that user's earlier appointments |
| In a mutual removal, the junior camp gets the senior's changes before its removal | It undid them for good | Its reversals have an author's mark that only the senior camp undoes |
| A third administrator removes the remover | Nothing more was undone | Only a lost mutual removal ends the undoing |

**What stays, and why.**

- *Removals, that of the remover too.* A removal is promised to end only with a new invitation, and reversing it could let back in a user who was removed for good cause.
- *The changes of a demoted administrator.* Without clocks, a change from before the demotion and one from after it are the same. Undoing both would lose the valid work of every routine handover during a cut. No promise lets a demotion win.
- *The changes of a server of 3ade0ca.* They have no mark of their author (`known_issue_removed_administrators_change_stays_if_an_earlier_release_has_made_it`).
- *The changes that arrive while the remover's camp catches up* after [a disk loss](remover-forgets-revocation.md).

**Cost.** About 5 bytes, in the record and in the state, for each change in a room with administrators in several camps. A removal also undoes the changes that its target had made earlier in the same cut.

**Tests.** `directory/tests/revocations.rs`.

## Modified servers (open)

In a signed room, a modified server can post despite a restriction, and use the authority of a demoted administrator. The thief of a replaced key can sign messages that are shown as history.

No receiver can refuse these. An unmodified server that is cut off when the restriction, the demotion or the new key is made accepts the same requests, and confirms them. Its log then has exactly the bytes
that the modified server sends: the same sequence numbers, times and signatures, and no sign of the change. A frontier in the change, with a refusal of all that follows it, would thus discard confirmed messages and
removals of a camp that was merely cut off. The reversal above needs the author's mark, which a modified server leaves out. The remedy is to remove that camp's users from a private room, or to retire the camp.

**Failed attempts.** Both were written and run.

| Attempt | The modified server | Unmodified servers |
|---|---|---|
| A receiver withholds a text whose author may not post by its own state | Is stopped | 10 of the first 100 `--rooms` seeds lose a confirmed message, which was written before its server knew of the restriction |
| A server has authority only while it has an administrator | Is stopped | A confirmed removal is void at the servers that got the demotion first, and stands at the others |

`cut_off_server_sends_the_same_messages_as_a_modified_one` runs both histories and asserts that their messages are equal, so every rule for receivers fails in one of them. A record by which a server
confirms its demotion would not help: an unmodified server that starts from an earlier disk image during a cut writes after such a record without knowing of it.

**Tests.** `known_issue_modified_server_posts_in_restricted_room` and `known_issue_modified_server_keeps_authority_after_demotion` in `directory/tests/signed.rs`.
