# Rooms at run time, delivery status and the client service

## The directory

A record for every server crosses every 100 bps link, so the question was how little every server must know. The
rejected options were estimated, not built.

| Option | Cost | Decision |
|---|---|---|
| Every user's membership goes to every server | 12,000 users x 5 rooms x 15 bytes = 900 kB, 20 hours at 100 bps | Rejected |
| Users of an open room are announced inside it | 8,000 users x 9 bytes = 72 kB for a 200-server room, again for each server that joins | Rejected |
| Open rooms list only servers; private rooms list users inside the room | To every server: 5 bytes and the name for a creation, 7 or 8 for a server's join, leave or invitation | Built |

A further user who joins an open room costs nothing. The price is that its remote users are not listed. Joins go to every
server, not only to the room, because a server with an empty disk receives nothing else and must find its rooms there.

**Conflicts.** With last-writer-wins, an invitation is lost if the invitee's server leaves at the same time. Letting the
inviter repeat it would loop while a recovering server has half of the records. So each member declares only its own
state, with a version and the number of invitations that it has answered, and invitations are a grow-only set. The state
then depends only on the set of records. Each remote invitation costs one record to every server.

**Order after an invitation.** If the application joins when it sees the invitation, the core may already have skipped the
messages behind it, and they come back as history, out of order. The log therefore joins the room as it passes the record.

**Mistakes.**

- A direct room created with a name, as the Matrix API does, had a record that could not be decoded. The property test found it.
- The directory was first updated from events and the feed from the database. A stream could then pass a new direct room's
  first message before it knew the room. Found by reading the code; the feed now applies the records in timeline order.
- Two fuzz seeds with rooms exceeded the healthy-path bound, and the guess was that joins caused it. Five seeds without
  rooms failed in the same way (2 of 300 against 5 of 900), so the check stays on.

In `thicket sim fuzz --count 1200`, 300 seeds change rooms. None failed the room checks. Seed 239 delivered everything but
kept `unsent_count=13`; the cause was not found.

**Open.** History is fetched by origin, not by room, so a first private room with a server also fetches that server's older
messages in shared open rooms. Each private room is in the trees' subscriptions; thousands of them are unmeasured.

## A join or leave after a restore

An audit found that an acknowledged leave was undone: its version followed the backup's, and a lost join with a greater
version returned. Reading the code showed the same for a server's leave of an open room and after a wipe, and a fourth case:
a join by a user whom the backup shows as joined wrote no record, so a lost leave overrode it. Only the last option was built.

| Option | Decision |
|---|---|
| A wall clock in the version | Rejected: clocks step |
| Raise the version by a large step at each start | Rejected: the lost logs took the same steps from the same backup |
| Refuse changes until the server has its own logs | Rejected: a server cannot tell a restore from a restart, so no cut-off server could change a room |
| Store each user's last request, and repeat it when it is overridden | Rejected: a backup's stale request would override a later leave |
| Every server orders declarations by lineage | Rejected: after a restart, the lost log and the new one can have no order, and only the origin's disk can break that tie |
| The origin orders its declarations by lineage, and sends a correction with a greater version | Built. Other servers keep "the greatest wins", and it costs no airtime without a conflict |

A correction has a flag, in a bit that earlier builds ignore, so that it never counts as a user's request: a later request that
turns up afterwards still wins. It waits until the own logs are complete, unless the request is in the current log, since a
wiped server would otherwise correct every intermediate state of its replay. The origin applies the order before it sends
the correction. A repeated join of a private room now costs one record for each user and start.

### A destroyed lineage record

Fuzz seeds 89911 and 44031 undid a last leave. In 89911 the server joined (version 3), restarted several times, and left (version 4).
The leave reached the neighbour, but its log's lineage record did not before a restore. The two logs then looked like the branches of
a fork, the one that the disk had first won, and a correction repeated the join. I had blamed 44031 on its second disk loss and
exempted it. That was wrong: the cause is the same, and one loss is enough.

| Option | Decision |
|---|---|
| Versions decide if a log has no lineage record (a2f622c) | Reverted: a real fork can lack that record too, and the audit found such a case |
| Store which logs this disk wrote, and prefer those | Not built, though it was the plan: in 89911 the disk had written the older log |
| Send no record before its log's lineage record | Rejected: that record names only the previous log, whose own record may be destroyed |
| Each declaration names the logs of the requests that it replaces | Built. The order then survives exactly if the declaration does. It costs 5 to 17 bytes, and nothing for a member's changes in its first log |

A declaration names at most four logs. I first chose them by version, and an audit showed that this can omit the request in force, whose
version is low after a wipe. The latest requests now come first. A loss that destroys all four named requests still loses the order.

The fuzzer's exemption now also requires a real fork, so it checks 44031 again. Room changes ran on a quarter of the seeds and
mostly on nodes without faults, so I added `sim fuzz --rooms`. With the fix disabled it fails 1 of 10,000 seeds (265), which take 19 CPU minutes.
The general mode failed 2 of 100,000, which take 13 CPU hours.

That exemption still covered any fork at a node with two disk losses at any time. It now needs a loss after the last change, while the disk
still lacks an older change of the opposite kind. In seeds 10,000 to 29,999, that holds for 75 last changes instead of 1,265. Only one that is
shown out of order is exempt: 4 instead of 14. None of the 14 was undone.
That was too narrow. On seed 9242 the older change had returned, but the disk was lost again before it had written the lineage record. The exemption now
needs a disk that lacked an opposite change when the last one was written, and a later loss.

**Open.** The branches of a real fork are ordered by which the disk had first. That is wrong if the disk is lost again, or replaced by a
backup of the older branch, before it has recorded the order. Only a wall clock could then decide.

## Sync tokens across a restart

The snapshot of a client's rooms was only in memory, so after a restart `/sync` reported no join and no leave.

| Option | Decision |
|---|---|
| Store the snapshots | Rejected: a sync would need a write, which fails on a full disk, and a restore loses them |
| Derive the old rooms from the timeline at the token's cursor | Rejected: a user's membership of an open room is not in the timeline |
| Mark every room `limited`, and list every other known room under `leave` | Only for a token without rooms: every client would reload its history at each restart |
| List the rooms in the token, at 10 to 14 characters for a created room | Built, for up to 500 rooms, since the token is in a URL |

A change of account data before a restart was lost in the same way, so the first sync of a process repeats that data.

A mistake: the first version took a room in a stale token as known, so after a lost disk its timeline was not `limited`. The Rust
tests passed, and `run_audit.py --seed 6004` found it.

## The status of a stopped node

After a storage failure the status was `Status::default()`: nothing unsent, and up to date.

| Option | Decision |
|---|---|
| Keep the engine's last status | Rejected: it counts the send that failed, and a node that starts on a full disk has none |
| Report the counts as unknown | Only if reads fail too. An operator needs the count most when the disk is full |
| Read the counts from the rolled-back store | Built. As after a restart, it counts from the first unsent message, so it can be too high |

## Delivery status

Acknowledging every urgent message would cost airtime whether or not anybody looks, so a query runs on demand. Simulator,
`thicket scenario generate peak --seed N --duration-s 1500`, then the example `receipt_cost SCENARIO.json 0 30`, which asks
every 30 s, the highest sustained rate that relays pass on:

| Seed | Wire bytes without queries | With 30 queries | Added | Answers | Median duration |
|---|---|---|---|---|---|
| 11 | 41,697,382 | 42,045,957 | 0.84% | 3,716 of 3,716 | 63 s |
| 12 | 38,855,385 | 39,187,865 | 0.86% | 3,883 of 3,883 | 61 s |
| 13 | 39,949,041 | 40,303,913 | 0.89% | 3,989 of 3,989 | 75 s |

One query costs about 11.5 kB over all links. The totals include the warm-up, during which nobody asks.

Queries at first used only links, so a camp with only a radio never answered, and its own queries ended at once. A reading of the worker's guide against the code found
that. They now cross nets as optional items with the priority of catch-up, one for each child that has a member of the room. Making them optional records on links too
would have removed a record type, but those are advisory and wait for other traffic. The airtime on nets is not measured.

## 500 clients

Real processes, `cargo bench --bench chat_load`, on a shared machine with a load average of 9 to 28 on 32 cores. The
rows are single runs, so only the large differences mean anything. The native API needed no tuning.

| Matrix API | Private memory | Initial sync p50 | Send to sync p99 |
|---|---|---|---|
| First version | 73 MB | 32 ms | 62 ms |
| Presence batched for 1 s, 4 responses built at a time, unread counts from one shared query (measured only together) | 39 MB | 33 ms | 85 ms |
| An initial sync omits the silent members of large open rooms, and their presence | 34 MB | 17 ms | 91 ms, at a load average of up to 213 |

Decoded bodies are stored beside the timeline. Without them (`--no-body-cache`, 40 clients, 20,000 messages) a page of 50
takes 53 ms at the median, against 4 ms with them.

### From a send to 500 Matrix syncs

The p99 was 68 to 77 ms, against a target of 50. It is the end of the slowest burst, in which one message wakes all 500 clients.
`perf` found three costs for each sync: 250 µs on the server's two workers, 230 µs on its blocking threads, and 170 µs in the
benchmark's clients, which had two threads. So the server's workers needed 62 ms for a burst and the clients 43 ms, and
improving either side alone changed nothing.

Idle 32-core machine, three alternating runs. The rows marked * have 40 sends and 10,000 stored messages, the others 150 and a million.

| Server | Clients | p99 ms |
|---|---|---|
| 9723eae * | 2 threads, parsing to `Value` | 68 / 75 / 75 |
| 38d7820 * | 2 threads, parsing to `Value` | 74 / 79 / 90 |
| 9723eae | 8 threads, parsing to structs | 68 / 69 / 65 |
| 38d7820 | 8 threads, parsing to structs | 26 / 29 / 34 |
| 38d7820 with 2 workers instead of 4 * | 8 threads, parsing to structs | 35 / 37 / 37 |
| 38d7820 with Tokio's default `global_queue_interval` * | 8 threads, parsing to structs | 25 / 31 / 37 |

| Change | Effect by itself |
|---|---|
| Concurrent short queries share a thread and a snapshot, and a sent body is cached instead of decoded | Blocking threads: 230 to 115 µs a sync. No gain in p99, since the workers were the limit |
| Events and syncs are structs, not trees of `Value` | Allocation and JSON were 31% of the workers' time. The runs that isolated it had other load on their host, and are unusable |
| Unread counts come from memory, so a woken sync makes no query | Not measured alone |
| Four workers | About 7 ms, for about 1 MB |
| Woken clients run before new requests | 7 ms in one run with two workers on a loaded machine; within the noise with four |

38d7820 also has a faster text encoder. Memory with 500 Matrix clients rose from 33 to 37 MB. A wrong turn: a shortened
benchmark without the native phase showed no gain from any setting, with a first send of 28 ms in a process that had just started.

## The tests with real clients

The eight tests took 6.5 minutes in sequence, nearly all of it waiting for links. With one worker and one federation for each they
take 204 and 221 s on 2 cores. One of the first three parallel runs failed: on a new federation a server had not sealed its log, and so
held its own user's messages. In sequence, earlier tests had hidden that. The fixture now waits until no server is catching up.

## A destroyed join

One audit run streamed 23 of the 31 messages of a direct room at a wiped server. Its record was not kept, and no later run of that seed
repeated it, so the cause is inferred: the run destroyed three messages, and a user's own texts are shown before the invitation returns.
If the implicit join was among the three, the stream skipped those texts. A daemon test now has that sequence.

A user whose own text is shown in a room that has no record of them now counts as joined until one arrives. Repeating the implicit join in each
log was rejected, since it can be destroyed in any. The first version took a recovered leave for no record while the description was missing,
and so gave a former member later messages. The next audit found that.

## Refusals after a disk loss

The audit accepted any 401, 403 or 404 from a server that had ever been wiped, and forgot a user's joins at a refused leave.

| Option | Decision |
|---|---|
| Accept them for a fixed time | Rejected: cuts and a loaded machine prolong the recovery without a bound |
| Accept them until `catching_up` is false | Insufficient alone: with faults every few seconds, the flag stayed set for up to 163 real seconds after the last refusal, usually beyond the load |
| Accept them only if a loss has removed every proof of membership: a join, an accepted send, or the end of catching up | Built |

In the records of five runs with real processes, 415 accepted sends that followed a wipe were changed to 404, one at a time. The check reports 411.

Two of 22 runs did not converge within the audit's 1,800 s, probably because a withheld message (900 s) preceded the search for a gap (1,200 s).
In one of six more runs, a server that had rejoined an invite-only room ended without one message and without a gap. The options were
`--seed 81 --load-seconds 70 --faults wipe_disk restore_backup run_crash_loop`. [gaps.md](gaps.md) has the fixes.

## A server wiped together with its only neighbour

Audit seed 9104 showed a private room's messages as history, after later ones of their origin. The server's only neighbour had been wiped too, so nobody named
its old log at the start of the session. That log arrived 110 s after the first message of another origin. A test of this found a second cause: the hold
starts with any directory record, but an invited server had sent none that every server receives. A log now has an empty one before it first uses a run-time room.

| Option | Decision |
|---|---|
| Hold until no new log has been named for a minute | Not built: it is a guess, and delays every new federation |
| Hold for 300 s if a directory record is older than this start | Not built: order would depend on wall clocks |
| Each origin lists a room's servers in its own log | Not built: exact even across a cut, but a record from every member at every change |
| Search the whole tree for a message that does not exist, and send the extents before the answer | Built. With the empty record alone, 17 of 200 seeds of the test fail; with both, none |

Names were not enough. A log that is named without an extent looks complete.

At first an extent from any neighbour suppressed the search, to keep a plain restart fast. An audit restored both servers from old backups, and got the same
wrong order. The search now follows every start, and the first contact with a majority. It costs three short records on each link of one tree.

An auditor replaced the audit's convergence timeout of 1,800 s, since the guarantees allow 900 s and then 1,200 s (9f351b6). The next one showed that the
replacement excused unrelated delays, so it is reverted. A long run with only disk losses and crash loops can still reach that timeout.

## A join during a recovery

A user's join fetches only recent history, and a join that returns from a lost disk fetches all. If the user joined first, the returning record changed no
state, so nothing more was fetched (finding 5 of the [audit](audit.md#the-audit-of-c901d35)).

| Option | Decision |
|---|---|
| Every join during a recovery fetches everything | Rejected for open rooms. The record can return after the recovery has ended, and a new room would cost its whole history |
| A join or leave from another of the server's own logs lifts the limit | Built |

Reading the same function showed a second case. A wiped server gets a room that was added after the founding from a roster update, which it took for a first
join. No record of its own exists for that, so there the first option applies.
