# Forms with totals

Camps reported their daily counts as chat messages, and somebody at headquarters added them up by hand and looked for the camps that had not written.
[The manual](../docs/manual/forms.md) describes the result, [the protocol](../docs/protocol/forms.md) its messages, and [performance.md](../docs/performance.md#forms) its figures.
Forms add three message kinds and no protocol mechanism: an answer is an undisclosed message with recipients.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Where a definition is | A message in the room. It would expire, and a camp that joins later would lack it | A kept record in the federation room. Every server can read it, so only open and seeded rooms have forms |
| How an answer names its definition | The definition's message ID, about 55 bits | A random number of 20 bits. Versions that share one are ignored |
| Which version or state holds | The last known revision + 1: a change after a restore lost to those that came back. Then at least the Unix time: a slow clock did the same | Named predecessors and the origin's send order; see below |
| A name posted again with another schedule | Ignoring all but the first schedule, which hid one side's answers whichever came first. Refusing until the server has caught up: a new federation looks like a lost disk, and a restored image does not know it | A second form, `NAME.2` |
| What a former collector gets | Nothing, with which it showed outdated values and states when it collected again. A resend by each camp on its return, which a closed camp never makes | A withdrawal for a correction, and each state without its note, in the transaction of the real message |
| What a state covers | The record, so an approval covered a correction that crossed it. A hash of the values, with which a correction back to them would revive an old approval | The ID of one message of values |
| The key of an answer | A random key wrapped for each recipient, as in other messages between servers | The first recipient's pad is the key, which saves 16 bytes of about 45 |
| Which answer of a camp holds | A revision counter or a hybrid clock. A camp that lost its disk does not know its last value | The origin's send order: sequence, timeline and lineage, and the clock last |
| What a withdrawal leaves | The earlier answer, which its author had already called wrong | A missing camp |
| A field whose label or type changes | One column across versions, which would add up different things | A new column |
| Where totals are | A derived table, which restores, repairs, expiry and late keys would all have to maintain | One expression index on the messages, and caches in memory that a fingerprint of each period validates |
| What Matrix clients see | A room event type that no client would show | An ordinary text that announces the form. They cannot answer, and see no reminder |
| A correction after an approval | Returning to the first state silently, after which a fixed typo would order a second truck | Refused until the camp sets the first state itself |
| A withdrawal that crosses a state | Removing the record, which hid a dispatched truck from both ends. Voiding the withdrawal, which would hide that the camp needs nothing | The record stays, marked as withdrawn. A former collector's notice of a correction has a flag, or it would read as such a withdrawal |
| A record's state | Only the latest | Every change with its note, which is the reply part of an ICS-213 |

## Order without a clock

The invariant: a change follows every change that its author knew of, and every change that its origin sent before it. The second half needs the lineage records, since a restored
server cannot name what it has lost. A Lamport counter that is corrected by the send order was considered and is not enough: a server that has seen the change after the restore, but not yet the lost ones,
picks a counter that their return overtakes.

What remains is concurrent: a restored server's change against one of another camp that it has lost, or two camps that are cut off from each other. No message says which came first.
A server that is catching up lacks changes that are older than its own, so it wins. Otherwise the later of the form's states wins, and of two versions that of the more isolated server.
This is a rule and not the true time.

A restored server finishes catching up once it has what the reachable majority has, and its state then lost to a lost one that only a cut-off collector had. The flag now lasts for each server until the restored one has been
up to date while that server was reachable. My first version took the list of unreachable servers at the end of catching up, and the test showed that the list is still empty then. A first start cannot be told from a lost disk,
so a new server's states have the flag for its first quarter of an hour too.

Two answers from disks that no lineage record connects have no order that the collector can know.

| Rule | Result |
|---|---|
| The later minute | Wrong after one more fault, a slow clock on the replacement |
| The later arrival | Wrong after one more fault, a delayed old answer |
| Always missing until a record connects them | Never wrong. Not chosen, since I could not show that the records reach every collector when logs are scoped, and the camp would then stay missing |
| Missing only while the minute and the arrival disagree | Chosen. Wrong only after both faults. A record is never hidden, so the minute still decides between its corrections |

States for earlier values are ordered apart from the others. A new collector lacks them, and their edges could otherwise change the order of two concurrent states at some servers only.
A state with one predecessor has about 130 bits more than its key, against about 80 with the revision.

## Measuring

The first test compared the p99 of orders among 30 servers with and without answers. On three seeds the previews took 33.3, 37.0 and 26.0 s against 28.3, 37.4 and 25.1 s.
So few orders decide that percentile that any further message moves it either way. The suite now saturates the collector's link with answers and times orders across it:
10.9 against 10.6 s among 60 servers. The comparison of percentiles is an ignored test for large federations.

At 2,500 camps (simulator, `mixed`, seed 501) the collector has half of the answers after 70 s, 90% after 130 s and all after 560 s. The tail was not traced.
With corrections, withdrawals, a partition and lost disks (0320ab63, the same seed), the totals and the missing list equal the truth after 1,990 s, and nothing is refused.

Independent testing then found five wrong answers, of which three came from an assumption that a server knows the present form. A restored server dropped a posting that equalled its backup, although a lost version then returned.
A form from a fast clock could not be answered or repaired, and an export silently omitted the periods after a slow clock. Limiting a form's creation time to the reader's clock was rejected, since a camp whose clock says 1970 could then answer for that year.
The p99 of orders and their previews is 56.8 s against 53.0 s without answers.

Real processes, 90 days of 2,500 camps, old and new builds alternately on a host with a load of 40 to 100:

| Change | Request | Before | After |
|---|---|---|---|
| Texts are stored on arrival, in `decoded_bodies` | Export of 32,000 requests | 9.5, 13.6, 6.1 s | 0.29, 0.28, 0.27 s |
| The list of records is cached by its fingerprint | A page of them, repeated | 370, 393, 332 ms | 12, 11, 8 ms |

The export's figures include the cached list, which saves about 0.25 s of them. The text model's time has moved to the arrival: 40 to 48 s of one core for all 32,000, which a collector
also spends after a lost disk. An export during that time decodes the rest itself. The slowest request is now the daily export, 1.2 s for 29 MB. The command line adds about 20 ms to the API.

## Open

- A returning collector lacks the notes of the states that were set meanwhile.
- Each new record or state makes the next page read all records of the form: 0.27 s at 32,000.
- Answers expire with other messages, after 90 days by default. A camp that becomes a collector gets only later answers; origins could resend their current ones.
- A collector's name is not checked against the accounts, even at the poster's own camp. A server that is catching up says of an unknown form only that it does not have it.
- A withdrawal does not erase the values from the log.
- Whoever has a server's replaced key can still forge its answers.
- The simulator's fuzzer sends no forms. The directed scenario covers partitions, kills and lost disks.
- No native speaker has read the translations, and no real phone has been tried.
