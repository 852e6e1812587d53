# Forms with totals

Camps reported their daily counts as chat messages, and somebody at headquarters added them up by hand and looked for the camps that had not written.
[The manual](../docs/manual/forms.md) describes the result, [the protocol](../docs/protocol/forms.md) its messages, and [performance.md](../docs/performance.md#forms) its figures.
Forms add three message kinds and no protocol mechanism: an answer is an undisclosed message with recipients.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Where a definition is | A message in the room. It would expire, and a camp that joins later would lack it | A kept record in the federation room. Every server can read it, so only open and seeded rooms have forms |
| How an answer names its definition | The definition's message ID, about 55 bits | A random number of 20 bits. Versions that share one are ignored |
| Which version or state holds | The last known revision + 1. A change after a restore lost to the versions that came back | At least the Unix time. The schedule is that of the first version, so a form posted again after a disk loss cannot hide the earlier answers |
| What a former collector gets | Nothing, with which it counted a corrected value when it collected again | A withdrawal. It then lists the camp as missing, and its reminder is shown there |
| The key of an answer | A random key wrapped for each recipient, as in other messages between servers | The first recipient's pad is the key, which saves 16 bytes of about 45 |
| Which answer of a camp holds | A revision counter or a hybrid clock. A camp that lost its disk does not know its last value | The origin's send order: sequence, timeline and lineage, and the clock last |
| What a withdrawal leaves | The earlier answer, which its author had already called wrong | A missing camp |
| A field whose label or type changes | One column across versions, which would add up different things | A new column |
| Where totals are | A derived table, which restores, repairs, expiry and late keys would all have to maintain | One expression index on the messages, and caches in memory that a fingerprint of each period validates |
| What Matrix clients see | A room event type that no client would show | An ordinary text that announces the form. They cannot answer, and see no reminder |
| A correction after an approval | Returning to the first state silently, after which a fixed typo would order a second truck | Refused until the camp sets the first state itself |
| A record's state | Only the latest | Every change with its note, which is the reply part of an ICS-213 |

## Measuring

The first test compared the p99 of orders among 30 servers with and without answers. On three seeds the previews took 33.3, 37.0 and 26.0 s against 28.3, 37.4 and 25.1 s.
So few orders decide that percentile that any further message moves it either way. The suite now saturates the collector's link with answers and times orders across it:
10.9 against 10.6 s among 60 servers. The comparison of percentiles is an ignored test for large federations.

Totals of 90 days take 0.65 s when no cache is filled. The export of records is bound by the text model, at about 0.55 ms for each text.

## Open

- Revisions rest on the clock after a disk loss. A slow one makes a form that is posted again the first version, whose schedule hides all earlier answers. Refusing a new name until the server has caught up would prevent that. Fix this first.
- A returning collector lacks the states that were set meanwhile. Neither this nor the slow clock has a test yet.
- A correction that crosses an approval is shown as approved. A state should name the values that its author saw.
- The list of records reads all of a form's records for each page: 0.4 s at 32,000. Their export takes 18 s.
- Answers expire with other messages, after 90 days by default. A camp that becomes a collector gets only later answers; origins could resend their current ones.
- The withdrawal for a former collector and the new values are two messages. If only the second is refused as busy, the camp sees no answer of its own until it retries.
- A collector's name is not checked against the accounts, even at the poster's own camp. A server that is catching up says of an unknown form only that it does not have it.
- A withdrawal does not erase the values from the log.
- Whoever has a server's replaced key can still forge its answers.
- The simulator's fuzzer sends no forms. The directed scenario covers partitions, kills and lost disks.
- No native speaker has read the translations, and no real phone has been tried.
- Files are the remaining part of reports from the field.
