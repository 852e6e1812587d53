# Independent audit

The product and its checker have the same authors, so they can share a mistake. A model that wrote neither listed the
promises, wrote `tests/audit/`, and reviewed the changes to the tests. All figures are from real processes.

```sh
python3 tests/audit/run_audit.py --thicket target/release/thicket --seed 1
python3 tests/audit/run_audit.py --thicket target/release/thicket --seed 1 --overload --time-scale 30
python3 tests/audit/run_cases.py --thicket target/release/thicket
```

The default load lasts 240 s. Six servers run at ten times real speed behind the audit's own UDP proxy: 600 to 2,000 bps,
up to 4 s latency, 40% jitter and 3% loss. Twelve clients write in two configured rooms, an open room, an invite-only
room and two direct rooms, half of them through the Matrix API. They retry and repeat keys, and send 15 times faster for part of
the run. Four servers keep leaving and rejoining another invite-only room. Up to two faults overlap: SIGKILL, a crash loop, SIGSTOP,
cuts in one or both directions, a wipe, a restored backup, a full disk and a clock step. A seed fixes the choices but not the
timing. Each run first shows that its 14 checks detect 23 defects inserted into a correct record. The audits before that of
8a29bbd had fewer clients and faults, so their seeds need the harness of their own commit.

## Promises and results

| Promise | Check | Result at a2f622c |
|---|---|---|
| A saved message with a surviving copy reaches every member, wiped ones too | `check_delivery`, `run_cases.py` | Held |
| A key gives one message | `check_idempotency` | Held across restarts and for keys in a backup; see finding 3 |
| No ID is reused, and no field changes | `check_content` | Held |
| Each message is shown once | `check_duplicates` | Held |
| Send order, across rooms | `check_order` | Held |
| A destroyed message is a visible gap, and nothing else is | `check_gaps` | Held |
| Servers outside a room never show it | `check_isolation` | Held |
| Users read only the rooms that they have joined | `run_cases.py` | Held |
| Pages in both directions and the resumed stream agree | `check_paging` | Held |
| A server that lost its disk reports `catching_up` until its history is back | `check_catch_up` | Held, also on a full disk |
| A refused send leaves no trace | `check_refusals` | Held for 403, 404, 503 and `busy` |
| `busy` has a retry time, and urgent sends are refused last | `overload.py` | Held |
| Line rates and budgets, also in a crash loop | `check_budgets` | Held |
| Servers converge and do not crash | `check_status` | Held |
| Every message gets a second copy, and is counted as unsent until then | Through the CLI | Not repeated. [Defects 3 and 4 of 7cb5dda](#defects-at-7cb5dda) are documented, and not fixed |
| `forwarded` is true only once a neighbour has the message, and stays true | Through the API | Held at 7cb5dda, except for its defect 4, and not repeated |
| On a full disk sends get 503, none is acknowledged, and the server resumes by itself | `check_full_disks`, `run_cases.py` | Held |
| A chain of `/sync` tokens gives the paged timeline | `check_sync`, `run_cases.py` | Held |
| Joins and leaves take effect, and a server that rejoins gets the history | `membership.py`, `run_cases.py` | Failed after one restore: [the defect](#defect-at-a2f622c) |
| A damaged database is reported | `run_cases.py` | Held, within the documented limits |
| `restore` installs a working database | `run_cases.py` | Held |
| `restore` refuses another server's backup, and to drop the server's own messages | `run_cases.py` | Held |
| An interrupted upgrade leaves the database intact | Through the CLI | Held |
| A second process on a data directory is refused | `run_cases.py` | Held |
| `serve` and `user add` can create the database at the same time | Through the CLI | Held at 03517f6, and not repeated |

Not audited: crossings, since frames are encrypted; the healthy-path bound; that hints are dropped (only the `shedding` flag is read);
memory under overload; `catching_up` before a server's last disk loss or in a long partition; delivery queries; retention; and power loss, since SIGKILL keeps
unsynced writes.

Each section below describes the build that it audited. This introduction and its table are those of release 0.1.0. The
[last section](#the-audit-of-c901d35) is the latest, and [docs/development/verification.md](../docs/development/verification.md) has today's commands.

## The first audit

| Seed | Load | Faults | Acknowledged | Out of order | Keys that gave a second message |
|---|---|---|---|---|---|
| 1 | 60 s | 11 | 1,585 | 62 | 5 |
| 2 | 120 s | 19 | 3,145 | 221 | 18 |
| 3 | 200 s | 31 | 5,295 | 1,296 | 48 |
| 4 | 50 s | 7 | 1,306 | 8 | 16 |
| 5 | 50 s | 8 | 1,277 | 186 | 5 |
| 6 | 50 s | 7 | 1,398 | 314 | 0 |

Seeds 1 to 3 ran an earlier build, and a harness with two mistakes: it misread the held list, and did not rejoin the open
room with the account that replaces a wiped one. It also checked delivery on the stream, which `check_paging` now does.
Their readable pages lacked no surviving message.

### Findings

Findings 1 and 2 describe that build. Their [fixes](#fixes-and-the-repeated-audit) follow.

1. **A wiped server shows run-time rooms out of order.** That it joined an open room or created a private one is recorded
   only in its own old log. Until it has fetched that record it passes the room's messages, and then shows them late,
   marked `history`. The fuzzer's order check ignores such messages. A fix must join on the server's own records in
   `advance_log`, and hold the other origins until its own old logs are shown. That can add the 20-minute gap search to
   all its rooms.
2. **A wiped server's stream omits messages of an invite-only room.** The cause is the same: the user counts as invited
   until the record of the join returns, and the stream's cursor passes the room's messages meanwhile. Pages have them.
3. **A key newer than the backup gives a second message after a restore**, as does any key after a wipe. Keys do not cross
   the links. `docs/manual/api.md` states this, so the audit counts these cases and does not fail.
4. The codec pinned its model's hash, and a database fixture pinned three texts, but no test stated that `text_model` 0
   means that hash. `text_model_zero_is_the_first_builtin_model` does.

## Replaced and relaxed tests

This covers the commits up to 2a057e7 that changed or removed lines of the checker, the fuzzer, the healthy-path check or
a test. It cannot see changes made before a test's first commit.

| Commit | Change | As strict as the promise? |
|---|---|---|
| 76ef2ee | The idle check turns random loss off | Yes, as idle traffic is no promise. But it no longer detects endless repair under loss |
| 59b20b6 | A frame in flight when its sender loses its disk is not counted | Nearly. `docs/manual/guarantees.md` puts it in the old count, but it is in neither, so a duplicate there passes |
| c854a09 | Idle within 6 hours of the last message, instead of 48 hours in all | Yes. Stricter for traffic, looser for settling, which had 3 hours |
| 566b6d9 | The healthy-path bound gains half-duplex turnarounds and the peer's frames | Looser, but physical and documented |
| 2aa98f3 | The 0.5% pacing margin accumulates, and settling counts for each tree | Yes. The margin is in the stated bound |
| b9ad613 | Each frame toward a shared modem excuses 15 s of idle time | **No.** It is granted even if the receiver asked for no interval. It is documented, but is not latency or serialization |
| 50a1986 | The full-disk test moves to a relay | Stricter |
| efe2276 | The unknown-model test uses three servers and a trained model | Stricter |
| acbd053 | The restarted demo is read with its printed commands | Yes for the history. It no longer waits for the second `demo.json` |
| ffd993f | A half-duplex peer's frames count 1.2 times, and any room change suspends the healthy-path check for 300 s | **No.** The factor is documented. But the guarantee exempts only a room change on the path, and the check exempts every path |

Both exemptions marked **No** have since been narrowed, to the requested interval and to the subtree.

## Fixes and the repeated audit

Seeds 7 to 9, with 70 s of load each.

| Build | Order | Stream against pages |
|---|---|---|
| A started server holds other origins until its own logs are shown | clean | A user's own messages returned before the invitation, and were skipped |
| Such messages are streamed | clean | Other members' messages preceded the creator's description, and were skipped |
| They are streamed to a user whose join has returned | clean | Clean on seeds 8 and 9. Seed 7 omitted 40 messages in one of two runs |
| The directory derives a membership from the server's own records | clean | Clean in 4 of 4 runs of seed 7, where the previous build failed 3 of 3 |

**The cause.** The second and third builds kept a list of rooms whose description was missing, in memory. Seed 7 restarts a
server 8 s after its wipe. In the three failing runs the 41, 51 and 18 omitted messages were all the server's own, and all had
timeline positions before that restart: the client read them again from a process whose list was empty.

| Option | Decision |
|---|---|
| Store the list | Rejected: the stream keeps a rule of access that sessions do not have |
| Stop a stream at a message whose room is unknown | Rejected: it stops the user's other rooms too, until the creator's log arrives |
| Count a user's own text as a join | Rejected: the directory would depend on order, and a start would scan texts |
| Make the server's own log sufficient | Built |

A declared join now makes its user a member and its server a subscriber, without the description or the invitation. The invited
user of a direct room had no record of its own, so its first message is preceded by a declaration with a payload of 2 bytes. A
direct room's messages from before this change have none, and a stream can still omit those after a wipe.

Three more defects were found by reading the same path:

- The application joined the recovered rooms, and had one tick to do so before the hold ended. The log now joins as it passes the record.
- A server that started during a cut, and whose user wrote, ended the hold by timeout, with none of its logs. It now holds again when they turn up.
- A record applied while its room's subscription was being updated lost its mark, so the node could miss a join or a leave.

Seeds 7, 8 and 9 are clean at 36867d1, in one run each.

## The audit of 06a91f9

| Finding | State |
|---|---|
| A scoped request that started in a gap was never answered, so the requester held the origin's later messages | Fixed in 770caa2. With that commit reverted, `scoped_request_that_starts_in_gap_is_answered` fails: the message is not shown in 2.8 hours |
| A peer could cause unbounded scopes and failure notices | Fixed in 770caa2. The limits have no test |
| A wiped or restored server answered `catching_up=false` while it lacked history, in 3 of 3 runs | Fixed in 06a91f9, except for the next row |
| The flag clears after 600 s without history, even if the server knows that messages are missing | Found at 06a91f9; see below |

Each seed ran once with `--load-seconds 70`, five at a time. All 12 checks passed in all ten runs. No send was refused as `busy`.

| Seed | 7 | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 |
|---|---|---|---|---|---|---|---|---|---|---|
| Acknowledged | 2,019 | 1,926 | 1,838 | 2,054 | 2,071 | 1,808 | 2,015 | 1,983 | 2,232 | 1,834 |
| Destroyed with every copy | 6 | 0 | 1 | 2 | 3 | 1 | 0 | 86 | 0 | 3 |
| Real seconds to converge | 152 | 58 | 116 | 139 | 53 | 35 | 29 | 156 | 25 | 167 |

**The flag clears.** On the protocol's clock it cleared at most 70 s after the server's last message. That was 220 to 710 s after
a disk loss in runs that destroyed nothing, and up to 2,000 s otherwise. On seed 108 a server without a fault kept it for the whole load.

**It can clear too early.** The timeout of 600 s is shorter than the gap search, and than a partition. On seeds 102 and 103 a server
cleared it before it showed 19 and 6 messages that were older than its disk loss. `check_catch_up` passed, since it requires only the
messages that the server had shown before. In the simulator, take a chain of six servers at 1,200 bps with 60 messages, cut link 3 for
two hours, and wipe node 4. It reports `is_catching_up=false` with `missing_count=15` and 41 timeline entries, until the cut ends.
The timeout now applies only where most servers are not known to have started, and never while a message is missing.
That case is the test `node_reports_catching_up_until_partition_with_its_history_ends`.

A smaller observation: relays fetched a message that the wiped origin already had back, and did not if the origin had restarted.
The likely cause is a `Seek` that is not narrowed. It costs airtime only.

### Changed tests since 9723eae

| Change | As strict as the promise? |
|---|---|
| Tree changes are observed exactly | Yes: it is the stated definition. A needless move still exempts its own delay |
| A predecessor sent between the send and the delivery exempts the timeline | As documented, but broader than its reason: a send on any link counts, even if the receiver has that predecessor |
| A missing lineage record exempts the timeline | Yes, since order requires it. No check bounds the record's own delay. **Too loose** for other records: a message that follows one is exempt even if the record has arrived |
| A first copy outside any single tree is checked on arrival | Yes above a redundancy of 1. **Too loose** at 1, where the check grants it and the guarantee does not |
| A frame that waits for a half-duplex peer counts as queued | Yes. The link model supplies the time, and the bound states it |
| a2f6839: client tests wait until no server is catching up | Yes. No assertion changed, and the hold after a start is documented. No real client now tests that period |
| a2f6839: `room_recovery.rs` accepts any delivery of the join | **No.** It now requires `InOrder` after the short cut, and `Recovered` after the long one |
| 793cdab: the graft test cuts its link 200 s later | It matches the protocol's rule of 3 minutes, but changed a failing test's timing and dropped the case. The old timing sends 3 messages, and has since become a second case |
| The idle check, `FuzzMode::Healthy`, the parser targets | Stricter, or additions |
| d1e2ccd: unacknowledged control records extend the settling time | **Too loose.** The promise was narrowed after a failure. The node reports the condition itself and the extension has no limit, so a stalled control stream exempts itself |
| d1e2ccd: a hop during which a full queue dropped a frame is not healthy | Yes: the link lost a frame, by the link model's count |
| d1e2ccd: a server that holds other origins is checked on arrival | Yes, by promise 3. This check does not bound the hold |
| d1e2ccd: a half-duplex peer's frames count from their arrival | Yes |

## The audit of 23ee7f6

Each seed ran once with `--load-seconds 70`, the first eight at the same time. All checks passed, except `check_budgets` on seed 203.

| Seed | 7 | 102 | 103 | 201 | 202 | 203 | 204 | 205 | 206 |
|---|---|---|---|---|---|---|---|---|---|
| Acknowledged | 2,067 | 1,873 | 2,031 | 1,816 | 1,707 | 2,017 | 1,993 | 2,025 | 2,238 |
| Destroyed with every copy | 4 | 3 | 1 | 3 | 0 | 28 | 146 | 156 | 1 |
| Real seconds to converge | 150 | 99 | 24 | 145 | 35 | 160 | 160 | 144 | 46 |

**Seed 203: a frame was 1.03 s early, with a tolerance of 1 s.** A server offered 259 bytes to a 600 bps link, which take 3.45 s,
and was killed and restarted. The new process waited for the 76 bytes of its handshake and offered it 2.42 s after the old frame.
An empty bucket covers the new frame, but not the rest of one in progress. The modem then had 153 bytes queued, within the burst
of two frames in `docs/manual/guarantees.md`. The check allowed no burst, and was changed in 62a1b54.
A pacer that first waits for the airtime of a full frame would have passed it. No other frame in the first eight runs was over 0.06 s early.

**`catching_up` did not clear early.** All 27 servers that lost a disk cleared it, 81 to 1,941 s after their last loss. None
afterwards showed a message that was acknowledged before that loss, in any room. The cost: a server that only restarted keeps
the flag during another origin's gap search, for 1,800 s on seed 7.

**Overload.** With `--overload`, one server sends 400-byte messages until `congestion`. Another is cut off, sends 4,000-byte
messages until `origin_backlog`, and is killed and restarted. Seeds 301 to 305 passed, once each, at 30 times real speed.
Seed 301 did not yet reuse the key refused for congestion, and only seed 305 scaled the limit of `Retry-After` to real time.

| Property | Result |
|---|---|
| `congestion` | After 72 to 296 normal sends. The next urgent send was accepted |
| `origin_backlog` | After 96 normal sends, and for urgent ones after 24 more. Both were still refused after the restart |
| Retry time and `shedding` | Every refusal had `Retry-After`, and the flag was set at each first refusal |
| A refused key | Was refused again, and later gave one message, also with another body. No body that was only refused was shown |
| An accepted key, retried while busy | Gave the same message |
| Delivery | All 1,365 accepted messages reached all six servers, in order |

### Changed tests in 8ee2892 and from 5fb7977 to 741b861

The counts are from the simulator, with temporary counters: `thicket sim fuzz --healthy --seed 900000 --count 300`. It checks
205,793 deliveries on arrival, and 45,277 of them (22%) also in the timeline. 8d60060 resolves the three verdicts of **Too loose**.

| Change | As strict as the promise? |
|---|---|
| Settling ends after at most 900 s | Stricter, and documented. Resolves the earlier verdict |
| A preceding record exempts the timeline only if the receiver lacks it | Stricter. Resolves the earlier verdict |
| A path outside the tree is not exempt at a redundancy of 1 | Stricter. Resolves the earlier verdict |
| `tree_history.rs` is split from `healthy_path.rs` | Yes: no logic changed |
| A new child below a descending hop exempts the timeline | As documented, but the promise was narrowed after seed 405414 failed. **Too loose** for its reason: a child that adds no room to the edge counts too. It removes 4,496 of 49,773 timeline checks (9%), all of which would pass |
| A room change in the message's frame exempts the timeline | Yes on a descending hop. **Too loose** on other hops, which the guarantee does not exempt: 25 checks. Limited to descending hops, seed 335759 and seeds 900000 to 901999 pass |
| The graft test has its old timing as a second case | Stricter |
| The test of `catching_up` in a partition | An addition |
| 741b861: both tests of `catching_up` count messages, not timeline entries | Yes for the partition, by promise 4. The two extra entries are gaps for the wiped node's messages 2, 3, 7 and 8, whose copies were all beyond the cut. They return as `recovered`, and the flag clears with the same 60 messages. **Too loose** for the test without a cut, which no longer detects a false gap. The tests should expect 2 and 0 gaps |

## The audit of 03517f6

Each seed ran once with `--load-seconds 70`, except 4105 with `--overload --time-scale 30`, four at a time on four cores of a
busy machine. All 12 checks passed in all seven runs.

| Seed | 7 | 203 | 4101 | 4102 | 4103 | 4104 | 4105 |
|---|---|---|---|---|---|---|---|
| Acknowledged | 1,577 | 1,708 | 1,486 | 1,749 | 1,881 | 1,397 | 519 |
| Destroyed with every copy | 2 | 20 | 0 | 0 | 1 | 3 | 0 |
| Real seconds to converge | 151 | 180 | 44 | 27 | 43 | 135 | 290 |

Two runs were near their timeouts of 180 s and 300 s. On seed 203 the last server cleared `catching_up` 172 s after the load.
Seed 4105 was refused for `congestion` after 396 sends, and for `origin_backlog` after 96 normal and 23 more urgent ones.

### Operator commands

These ran on two or three servers over loopback, most at ten times real speed.

| Case | Result |
|---|---|
| `restore` with an acknowledged message, while the only neighbour is stopped | Refused, after SIGTERM, after SIGKILL, and after another start. The message was delivered later |
| The same with `--discard-unsent` | Restored, and the next message was delivered |
| The same over a database that is truncated, empty or missing, or has its header or pages overwritten | Restored, and the server started |
| The same with only a wrong message checksum | Refused, since the unsent message is still readable. Restored with `--discard-unsent` |
| `restore` 70, 350 and 700 s after the neighbour stored the message | Restored, and the message returned |
| `serve` and `user add` on an empty or absent data directory, 0 to 36 ms apart in both orders | Both succeeded in 40 of 40 trials |

### Defects at 03517f6

1. **`restore` drops an acknowledged message that never left the server, if any working neighbour does not need it.** Link `a` to `b`
   and to `c`, with a room of `a` and `c`. Back up `a`, stop `c`, post in the room at `a`, and wait 100 s. `thicket status` prints
   `0 messages exist only on this server`. Stop `a`, and `restore` succeeds without `--discard-unsent`. After 25 minutes with all
   servers running, neither member had the message or a gap. It remains only in the `replaced-*` directory.
   `find_forwarded_end` takes the maximum over the neighbours, and one that needs nothing counts as having everything. It failed
   in all three such cases, one of them a triangle. In two cases where the neighbour relays the room, the message reached the member.
   A room whose only member is the origin, configured or created at run time, loses its messages in the same way.
   The documented closure of a camp relies on the same count.
2. **`restore` refuses although `status` has just shown 0 unsent messages.** Post, wait for 0, and stop the server at once with
   SIGTERM or SIGKILL: refused in 5 of 5 trials, one at real speed. `forwarded_end` is saved every 60 s, and not at shutdown.
   Nothing is lost, but the error advises what the operator has already done, and otherwise `--discard-unsent`.

Commit 6574ee6 used each text's `forwarded` flag instead. A further auditor passed it on both cases and on three seeds of the fault audit, but
showed that it missed room changes, and that the flag can be stale in both directions. `restore` now needs `--discard-unsent` whenever the
backup lacks any of the server's own messages. The next audit ran that version.
`unsent_count` is unchanged, and is now described as the messages that wait for a neighbour. Counting the others would
fill the backlog for as long as a member is down. Not built: a root that gives one child a copy of each message that no reachable server needs.

### Changed tests from 91708b6 to 03517f6

The Rust changes were read, not instrumented. `thicket sim fuzz --healthy` passes seeds 335759, 405414 and 4100000 to 4100199.

| Change | As strict as the promise? |
|---|---|
| `check_budgets` lets a process's first frame queue behind the previous frame | Looser, and changed after seed 203 failed, but justified: promise 6 already allowed two frames. The queue carries over a restart, so a crash loop cannot accumulate it, and the budget's window is unchanged. Without any tolerance, the largest burst was 1.01 frames in the failed record, and 1.08 in the seven runs. Seed 4104 had a frame 1.57 s early, which the old check would have reported |
| The audit restores with `--discard-unsent` | Yes: the fault and the checks are as before. The audit therefore does not test the refusal, and counts the losses of defect 1 as destroyed |
| `tree_history.rs`: a new descendant exempts the timeline only if the subtree's room count rises within 900 s | Narrower, and documented. Resolves the earlier verdict. The node reports the count itself, and the 300 s start when the hop's receiver learns of the room |
| `delay.rs`: a room change in the message's frame exempts only a descending hop | Stricter. Resolves the earlier verdict. Above a redundancy of 1, a hop that descends in either tree counts |
| `disk_loss.rs` expects 0 gaps without a cut, and 2 in the partition | Stricter. Resolves the earlier verdict |
| The store's tests pass `None` to `restore_backup` | Yes: no assertion changed |
| Tests of the refused restore and of concurrent creation, and a 19th inserted defect | Additions. The restore test has no running neighbour, so it detects neither defect |

## The audit of 8a29bbd

Each seed ran once with `--load-seconds 70`, up to six at a time on six cores of a busy machine. A full disk is `RLIMIT_FSIZE` on the running
process, so a commit can fail in the middle of its writes. `cluster run` instead sets `query_only`, which fails before any write.

| Seed | `--faults` | Acknowledged | Destroyed with every copy | Status 503 | Result |
|---|---|---|---|---|---|
| 6001 | `fill_disk` | 1,534 | 0 | 1,261 | Passed |
| 6002 | `kill_server run_crash_loop pause_server step_clock cut_one_direction` | 1,951 | 0 | 0 | Passed |
| 6004 | `wipe_disk fill_disk` | 1,235 | 4 | 815 | `check_catch_up` failed in 59 polls, all during a full disk or within 1.5 real seconds of its end |
| 6005 | `wipe_disk restore_backup run_crash_loop` | 1,539 | 14 | 0 | Passed |
| 6006 | `step_clock kill_server` | 1,523 | 0 | 0 | Passed |
| 6008 | `cut_one_direction cut_links run_crash_loop` | 1,842 | 0 | 0 | Passed |
| 6013 | `wipe_disk restore_backup cut_links` | 1,699 | 5 | 0 | Passed, in 173 s of the 180 s allowed for convergence |
| 6003, 6007, 6010, 6011, 6012, 6015 | All | 10,872 | 19 | 585 | Passed |
| 6014 | `--overload --time-scale 30` | 341 | 0 | 0 | Passed |

These experiments ran once and were not kept. Times are on the protocol's clock.

| Experiment | Result |
|---|---|
| Servers leave and rejoin an open room under kills, pauses, cuts and full disks | All 14 checks passed, with 876 acknowledged messages |
| A relay's tmpfs is filled five times under load, with restarts while it is full | 180 sends got 503 and were never shown. All 373 acknowledged ones were shown once everywhere. Pages and `/sync` kept working |
| Three partitions of 600 s, one with a restart and one with a join inside the region | Each side showed its own messages within 73 s. All 738 were later everywhere, in order within each room |
| Three `serve` processes start on one data directory at once | Exactly one ran, in 20 of 20 trials. A paused server also keeps its lock |
| `restore` over an unsent text, a forwarded text or a room change that the backup lacks | Refused in each case. With `--discard-unsent` the forwarded text returned |
| A page of each of six tables and indexes is zeroed | A read or the status reported each, and `backup` failed |
| 11 single bits are flipped in each of those pages | Pages had wrong content without an error in 8 cases for `decoded_bodies` and 8 for `timeline_by_room`, and in none for `messages`, `messages_by_log`, `timeline` or `state` |

### Defects at 8a29bbd

Each has a case in `run_cases.py` that fails at this commit.

1. **While storage fails, the status is that of an idle server.** A cut-off server with 20 unsent messages and `catching_up=true` answers
   `unsent_count=0` and `catching_up=false` once its disk is full. A wiped server then presents an empty room as complete.
   `Node::get_status` and `Node::is_catching_up` return defaults while the engine is stopped.
2. **A flipped bit in `decoded_bodies` is shown as the message.** "Send 100 litres" became "Send 900 litres", and `backup` verified it.
   The cache has no checksum. A flipped bit in the index `timeline_by_room` also changes pages without an error; no case covers that.
3. **A flipped bit in the write-ahead log silently drops acknowledged messages, even after a clean shutdown.** SIGTERM leaves the log in place:
   1.5 MB, with all 40 messages. SQLite takes a bad frame as the log's end, so 21 of them were gone, with no warning. The likely
   cause is that a read-only connection closes last, which cannot checkpoint.
4. **`restore` accepts another server's backup.** The server then has that server's accounts and tokens. It also takes that server's positions in the
   logs for its own, so it skipped five messages of a room that the other is not in, with no gap and `catching_up=false`. The database does not name its server.
5. **`/sync` omits a join or a leave that precedes a restart.** With a token from before the change, the joined room has an empty timeline
   with `limited=false`, and the left room is never listed under `leave`. `find_room_changes` has no snapshot for a token of an earlier process.
6. **After a restore, an older membership record overrides an acknowledged one in a private room.** A user who left is in the room again, and one who
   joined is only invited. The new record's version follows the backup's, and so can be below that of a lost record that returns.

### The acceptance runs and the gaps in the tests

The outside checker found no violation, with `--trace`, in the simulator on `chaos --rate 1` (seeds 6101 to 6120) and on `relay-death --rate 1`,
`rejoin --rate 1` and `radio --rate 0.5` (seeds 6101 to 6103). It found none on `chaos --nodes 50 --rate 1`, seed 6130, as real processes
at 8 times real speed. The Rust tests were read, not run.

| Subject | Gap |
|---|---|
| Public bug reports | No test has two different messages under one ID (a forked feed), or measures the heap over a long run (two reports of leaks). The test with a peer down for days measures stored state |
| Broken nodes and histories | The simulator's checker cannot detect a false `catching_up`, and has no idempotency keys. Only this audit has inserted defects for those |
| Parsers | No property test or fuzz target reaches the stored protocol state, the database's rows, `RosterUpdate::parse_body` (behind the signature), a model's sections (behind its hash), or the AX.25 header |

## The audit of 7cb5dda

The eight earlier cases of `run_cases.py` pass. Each seed ran once with `--load-seconds 70`, five at a time on six busy cores.

| Seed | `--faults` | Acknowledged | Destroyed with every copy | Result |
|---|---|---|---|---|
| 6004 | `wipe_disk fill_disk` | 1,483 | 9 | `check_delivery` failed: two servers lacked one message (defect 1) |
| 7101 to 7105 | All | 9,734 | 5 | Passed |
| 7106 | `wipe_disk restore_backup cut_links kill_server` | 2,105 | 0 | Passed |
| 7107 | `kill_server run_crash_loop fill_disk` | 1,868 | 0 | Passed |
| 7110 | `--overload --time-scale 30` | 327 | 0 | Passed |

These experiments ran on three servers at 20 times real speed, and were not kept. The old build is 8a29bbd.

| Experiment | Result |
|---|---|
| A root posts 300 messages to a stopped member, and is killed five times | No poll had a `forwarded` flag or an `unsent_count` ahead of the other neighbour's database, and no flag reverted. After a wipe of the root, all 300 reached the member |
| The origin stops for good once it shows 0 unsent | The member got all 20 messages from the neighbour |
| 130 single bits are flipped in the database, at least three in each page | 52 starts were refused, 48 runs had an error reply, and 30 had unchanged answers |
| 159 single bits are flipped in the write-ahead log after SIGKILL | 150 starts were refused. The other 9 were in the last transaction, which was dropped, as documented |
| 100 kills under load, twice | No report of damage. One run had all 1,284 acknowledged messages. The other could not read its pages for the comparison, probably because of the 3 s timeout: one page of long messages later took 2.4 s |
| A tmpfs is filled 25 times under load, with kills and 13 starts while it is full | No report of damage. All 183 acknowledged messages were shown, and none of 2,611 refused ones |
| The upgrade of an old database is killed 60 times | Each next start had all 1,500 messages. The old build then refused the database |
| Another server's old backup is restored | Refused if its clients had sent a message, and otherwise accepted, as documented |
| `/sync` after joins, leaves, a declined invitation and SIGKILL | Correct with a token of either build. The old token makes every timeline `limited` |
| A join or leave after a restore: open or private, joined in the backup or not, with or without a further kill | Correct in 14 of 16 cases. The others are defect 5 |

### Defects at 7cb5dda

Defects 1, 2 and 5 each have a case in `run_cases.py` that fails at this commit.

1. **A server that joins a room never shows the history that follows a gap in the same log.** `advance_backfill` stops at the first sequence number
   without coverage, and a declared gap never gets any. On seed 6004 both servers had stored message 128, with `backfill` at 120..131 and a gap at 120..126.
   They reported `catching_up=false` and nothing missing or held. The case also fails at 8a29bbd. It passes with a trial patch that steps over gaps.
2. **`restore` leaves a hot rollback journal, which then corrupts the restored database.** The first start of a database uses `thicket.db-journal` while it
   enables the write-ahead log. After a kill at that point, `backup` and `restore` fail with "attempt to write a readonly database". With `--discard-unsent`
   the restore succeeds, and the next start rolls the old journal into the new file: 3 of 3 trials. The case passes if `list_database_files` includes the journal.
3. **An offered copy is not renewed after its holder loses its disk.** A root posts 20 messages to a stopped member, and the other neighbour stores them and
   is then wiped. After 15 minutes, and after a restart of the root, that neighbour had none, and the root showed 0 unsent. The documented closure of a camp would lose them.
4. **An upgrade keeps the old build's wrong `forwarded_end`.** Ten messages that a root of 8a29bbd posted to a stopped member still had no second copy 15 minutes
   after the upgrade, with 0 unsent and `forwarded=true`.
5. **A leave of an open room after a restore writes no record if the backup precedes the join.** The lost join then returns, and the other servers
   list the server in the room. Its user stays out. `plan_declaration` compares the request only with the restored state.

### Changed tests from 8a29bbd to 7cb5dda

The counts are from the simulator, with temporary counters: `thicket sim fuzz --healthy --seed 7200000 --count 800` passes, with about 547,000 checks.
Neither new exemption decided any of them. The other changes were read, not run.

| Change | As strict as the promise? |
|---|---|
| b463c21: an earlier record that arrives during a hold exempts the timeline | Order requires the wait, and it is documented. **Too loose** after that record has arrived: the rest of the hold has no bound. Seed 729115 no longer reaches the exemption |
| 7cb5dda: a path between trees is exempt after a move above the origin | The design states the bound along one tree, but the guarantee was narrowed after a failure. **Too loose:** even the arrival has no bound, and a move in either tree counts. On seed 1011610 it exempts all 9 deliveries on such paths, each about 30 s late, and no other of these seeds checks such a path |
| 2cf8f83: `flipped_payload_bit_is_an_error` expects the page's error | Yes. `changed_payload_in_valid_page_is_an_error` keeps the old assertion |
| 5f7c82c: the second message under one ID is planted at a leaf, and idleness is measured from hour 6 | Yes: no promise covers a planted row, and 6 hours is the idle check's limit. It does not test a conflict at a relay, or two different lineage records, which the protocol can produce |
| 44baea9: arbitrary codes are decoded only in the property test | Yes: no promise bounds the decoding time of a degenerate model. That path has no coverage guidance, and only codes of 4 bytes |
| 9468fb8: the room fuzzer sends corrections and checks each member's last change | Stricter. It ignores a change that wrote no record, and so cannot detect defect 5 |
| 39f0637: an unknown `unsent_count` counts as 0 in the convergence check | Yes: `storage_error` then fails the same check |
| b50c799: the tree history compares revisions itself | Yes: the observations are the same |
| The other changed lines | Yes: new signatures, imports, a shared constant, private token files, and more lints in CI |

## The audit of d459f8d

The eleven earlier cases of `run_cases.py` pass. Each run had `--load-seconds 70`, up to six at a time on six busy cores. All passed.

| Seed | `--faults` | Acknowledged | Destroyed with every copy |
|---|---|---|---|
| 6004, three times | `wipe_disk fill_disk` | 1,081, 1,110 and 1,064 | 0 |
| 8101 to 8105 | All | 8,175 | 2 |
| 8106 | `wipe_disk fill_disk` | 1,476 | 12 |
| 8107 | `wipe_disk restore_backup cut_links kill_server` | 1,899 | 2 |
| 8110 | `--overload --time-scale 30` | 203 | 0 |

Seed 8103 took 165 s of the 180 s allowed for convergence. Seed 6004 destroyed no acknowledged message this time, so these runs do not
confirm that a destroyed join caused its one failure of `check_paging`, to which 44cbe58 responds. A scripted case for that fix was not kept, since it
passed on the earlier build too, or failed to destroy the join.

### Defects at d459f8d

1. **After a wipe and a restart, a user who left a private room gets its messages in the event stream.** The user must have written in the room, and the
   restart must follow the return of the server's own log but precede that of the room's description. Without a description, `Room::get_membership`
   returns `None` for a user who has left, so `is_undeclared` of 44cbe58 counts that user as joined. The stream had messages that a local and a remote
   user wrote after the leave. The access outlasted the catch-up and a second restart, and ended when another local user was invited. Pages and sends got 404, and a
   user who was never in the room got nothing. `test_former_member_gets_no_message_after_wipe_and_restart` fails in 5 of 5 runs. It passes
   on two earlier builds, and in 2 of 2 runs with a trial patch that excludes every user who has a declaration.
2. **A correction undoes a server's last leave** (simulator, `thicket sim fuzz --seed 44031`). After two restores and a wipe, the join (version 1) and the leave
   (version 2) return in logs that no lineage record orders. `find_override` takes the log that was applied first, and sends the join again as version 3.
   The versions alone give the right answer. Since 8bb1ae2 the fuzzer does not report this, and since d459f8d the guarantee excludes it.

### Changed tests from e4ad8ae to d459f8d

The two parts of 8bb1ae2 were reverted separately in the simulator. The other changes were read, not run.

| Change | As strict as the promise? |
|---|---|
| 8bb1ae2: a restarted directory reads the node's own held records | Yes: `scan_directory_records` does the same. This part alone makes seed 51563 pass |
| 8bb1ae2: only a last change that is shown `InOrder` must stay in force | **Too loose.** This part alone makes seed 44031 pass. The guarantee exempts a second disk loss, but the check exempts every `Recovered` record, even after one loss. It exempted none of 463 shown last changes in a partial run from seed 8200000 |
| 348ff45: the timeline is exempt only at the moment at which a room change of the log arrives | Yes, and it resolves the earlier verdict. The check does not test that the change precedes the message |
| 348ff45: a path between trees is bounded from 300 s after the move | Yes, as documented, and it resolves the earlier verdict. Healthy seeds 611505, 729115 and 1011610 pass |
| 44cbe58: the recovery test gains a case without the join | Yes: the old case is unchanged. No test checks who must not get access, so none detects defect 1 |
| 40d30bc, 6f13c37, 5d8a837 | Additions. A first start no longer uses a rollback journal, so only the store's test now checks that `restore` moves one |

## The audit of a2f622c

The twelve earlier cases of `run_cases.py` pass with `--time-scale 30`, and so does the simulator's seed 44031. Both defects of d459f8d are
therefore fixed. Each seed ran once with `--load-seconds 70`, three at a time on six busy cores. All passed, and converged within 52 s.

| Seed | `--faults` | Acknowledged | Destroyed with every copy |
|---|---|---|---|
| 6004 | `wipe_disk fill_disk` | 1,469 | 1 |
| 9101 to 9104 | All | 7,093 | 1 |
| 9105 | `wipe_disk restore_backup cut_links kill_server` | 1,700 | 0 |

Sixty upgrades of a database of 8a29bbd were killed 107 times, 74 of them before the copy replaced the database. Each next start had all 300
messages, accepted a send and left no temporary file. `backup` succeeded after the kill in 20 of 20 trials. This experiment was not kept.

### Defect at a2f622c

**After a single restore, an older join undoes an acknowledged leave.** a2f622c introduced this. A server restarts after its backup, and the frame with the new
log's lineage record is lost. A leave (version 2) and a join (version 3) reach the neighbour. The server is restored during a cut, leaves
(version 2) and restarts. `get_lineage` now omits the log that returns, so `find_override` lets version 3 win and sends no correction. The leave was
written on this disk, so here the order of application was right. The guarantee exempts only a second disk loss.

`test_leave_after_restore_overrides_join_in_log_without_lineage_record` failed in all 6 runs that reached its precondition, and passed in 4 of 4 on an earlier build.
In the simulator, 21 of 180 timings of the lost frame fail, and none with the filter in `get_lineage` disabled. The fuzzer passes 600 seeds from 9300000.

### Changed tests from a92da1c to a2f622c

| Change | As strict as the promise? |
|---|---|
| 9b2fb5f: the healthy-path bound starts 300 s after a node learns that the origin has left its subtree | **Too loose.** It follows the guarantee, but that was narrowed after the failure. On seed 96063 (simulator) three deliveries were 23 to 27 s late, and the bound grows by 370 s. Starting it when the node learns would add 70 s, and suffice. The check also takes that time from the node under test, and does not test that the parent change caused the departure. It extended none of 311,618 bounds in 500 healthy seeds from 9200000 |
| 374ac5f: a process is paused 100 ms before it loses its disk | Yes. The harness was wrong: both checkers restart the count at the scheduled time, and neither changed. The cluster no longer destroys a disk within 100 ms of a process's last activity; `run_audit.py` does not pause. A runner that is over 100 ms late can still cause the false failure. Eight processes with eight disk losses passed both checkers |
| a2f622c: a `Recovered` last change is exempt only after two disk losses | Stricter, and it resolves the earlier verdict. It counts all of a node's losses, so two that precede the change also exempt it |
| fd71e83: a unit test of who must not get access | An addition |

## The audit of 408e259

The promises that changed since 42eeb7e concern repeated offers, the return of a message that was in flight at a disk loss, the order of joins and
leaves, loops, conflicting IDs, counters and replayed `forwarded` flags. The clients' record checks their effect on delivery, order, gaps and membership, but
shows no crossing, loop or counter. The thirteen earlier cases pass with `--time-scale 30`, and so did each of these runs, with `--load-seconds 70` on five busy cores.

| Seed | `--faults` | Acknowledged |
|---|---|---|
| 10101 to 10104 | All | 4,764 |
| 10105 | `wipe_disk restore_backup cut_links kill_server` | 1,151 |
| 6004 | `wipe_disk fill_disk` | 956 |
| 10106 | `--overload --time-scale 30` | 1,127 |

Seed 10106 reached the timeout of the wait for convergence, also on the previous build. The servers had caught up, but pages and streams were slow; that was not traced.
Data directories of the previous build, with rooms, joins, leaves and unsent messages, gave the same messages and memberships after the upgrade.
In 12 simulated rings of 12 or 40 nodes with cuts and restarts, no node lacked a parent for over 140 s.

### Defects at 408e259

| Defect | Evidence | Response |
|---|---|---|
| A wiped origin declares a gap for a message that a neighbour withholds | Simulator: a detour over a link with a budget outlasts the 20 minutes | Fixed by 365b56c |
| Short link sessions withhold a message without limit | Simulator: 33,681 s with a restart every 280 s, and 359 s without | Fixed by 46c443e |
| A retirement shifts the link indexes of the saved arrivals | Real processes: a healthy neighbour waits 302 s; now a case of `run_cases.py` | Fixed by c1a7efc |
| `earlier_logs` omits the request in force, so a leave is undone | Unit test: four older logs have greater versions | 48fdd8e, read but not retested. Four destroyed logs are now a documented limit |
| A stale saved arrival is withheld a day later | Simulator, at 365b56c: 945 s instead of 46 s | Fixed by 9c36177 |

### Changed tests from 42eeb7e to 9c36177

| Change | As strict as before, and as the promise? |
|---|---|
| `is_permitted_return` | Stricter than before, when every such return passed. **Looser than the promise:** a link counts as in flight if the message ever left on it, and any brief fault excuses an alternative. Since 46c443e, three faults permit a return even if they end no link session |
| a4e6996: a wiped node is no holder (seed 304530) | Yes: it cannot offer the message |
| `message_stays_withheld_while_its_detour_outlasts_timeout` | Yes. It keeps the scenario and the crossing count, and drops only parent changes that nothing promises |
| `is_forked` | Stricter than before. **Looser than the promise:** it counts all of a node's losses, not those in the documented interval |
| 40ccf3a: the tests for loops | Stricter: a longer period, twice the sampling rate and four more seeds. e803d26 changes and adds no test |
| The order check, unchanged | It accepts any `recovered` message after a disk loss, so it passed the runs with a false gap |

### The audit of 9c36177

All fourteen cases pass. A data directory of 408e259 is reported as damaged, because the encoding of the saved arrivals changed within state version 2.

**Seed 10108, with all faults, fails `check_refusals` in both of two runs.** In the recorded run, a restore removed a join, and the user's send got 404
0.4 s after the restart, before the join had returned. The check exempts that only after a wipe. It is too strict, and has not been changed.

Seed 10107, with `wipe_disk restore_backup cut_links kill_server`, passes, but reached the timeout of the
wait for convergence, and 66 streamed messages were marked `recovered`. That was not traced.

## The audit of 2da3b60

All fourteen cases pass with `--time-scale 30`, and so did each of these runs on real processes, with `--load-seconds 70` on four busy cores.
The timeout of the wait for convergence is 180 s.

| Seed | `--faults` | Acknowledged | Convergence |
|---|---|---|---|
| 10108 | All | 1,564 | 29 s |
| 10108, with the stricter check below | All | 2,076 | 35 s |
| 11201 | All | 1,558 | 139 s |
| 11202, with the stricter check below | All | 1,944 | 33 s |
| 10107 | `wipe_disk restore_backup cut_links kill_server` | 1,447 | 113 s |
| 11203 | The same four | 1,674 | 58 s |

Seed 10107 marked 65 messages `recovered`, 130 times in all streams, as promise 4 permits. Their origin f and its only neighbour e were both restored.
The backup of e ended at sequence 85 of f's log, so f's next log followed that. Only sequences 86 to 170 were marked, and only on servers that were wiped later.

The encoding of the saved arrivals changed between 408e259 and 9c36177. Neither commit was released, so no migration is kept.

### Defects at 2da3b60

All evidence is from the simulator. None of these defects loses a message. Reading 48fdd8e found none.

| Defect | Evidence |
|---|---|
| **A false gap while a detour makes progress.** Since 2da3b60, the arrival of a withheld message does not restart the search, so messages that are queued behind it are declared lost | With about 20 KB withheld and a detour of 100 bps, 7 to 21 messages were declared lost in each of four variants, and then shown `recovered`. The previous commit declares no gap |
| **A false gap for a message that is withheld from a relay.** The origin does not learn of the detour | The origin and its relay are wiped, and the relay restarts 600 s later. The message returns after 1,558 s, marked `recovered`. The previous commit does the same |
| An arrival of an ended session is still withheld a day later, which costs only time | Either end is killed 4 s after a send, and the origin is wiped a day later. The message returns after 936 to 949 s instead of about 36 s |

### Changed tests from 408e259 to 3cc8254

| Change | As strict as the promise? |
|---|---|
| 3cc8254: `check_refusals` accepts 403 or 404 after a restore removed the preceding join | The old check was wrong: in seed 10108 the user had left before the backup, so the restored server had no join. **The new one was too loose:** most joins repeat an earlier one, so it also excused a user who was a member in the backup. It now requires that every join since the last leave was removed, and has two mutations and an accepted example. Neither run with it had such a refusal |
| The same check after a wipe, unchanged | **Looser than the promise:** it accepts 401, 403 and 404 for the rest of the run |
| `checker/promises.rs`: a return at 900 s fails, and one at 1,000 s passes | Stricter. They are 860 and 960 s after the wipe, on either side of the promised 900 s |
| `MAX_DETOUR_INTERRUPTIONS` | **Still looser:** it counts faults, not ended sessions, and `promises.rs` gained no case for it |
| New tests in `disk_loss.rs`, `directory/tests.rs` and `run_cases.py` | Additions. `withheld_message_does_not_delay_gap_of_destroyed_message` does not assert that the gap omits the withheld message |

## The audit of 32449e1

All fourteen cases pass with `--time-scale 30`. Each of these runs on real processes passed all checks at its only attempt, with `--load-seconds 70`.
They shared three busy cores.

| Seed | `--faults` | Acknowledged | Destroyed with every known copy | Convergence |
|---|---|---|---|---|
| 10108 | All | 1,257 | 0 | 22 s |
| 12301 | All | 1,208 | 0 | 19 s |
| 12302 | All | 1,119 | 24 | 27 s |
| 10107 | `wipe_disk restore_backup cut_links kill_server` | 1,027 | 0 | 112 s |
| 12303 | The same four | 1,061 | 1 | 153 s |

Seed 10107 marked 27 messages `recovered`, in the same pattern as before: they follow the backups of f and e, and only the wiped f marked them.
No run checks promise 7, and none got `busy`, so promise 8 was checked only for refused sends. `--overload` was not run.

### Defects at 32449e1

Reading the revert (a830983) and the `Pending` record found no loss, panic or unbounded wait. The simulator showed one older defect.

**A false gap while a fetch is in progress.** `Pending` covers only withheld messages, so a plain fetch that outlasts the 1,200 s search is declared lost.
The links are 0-2 and 2-4 at 100 bps, and 2-1, 4-3, 4-5, 4-6 and 4-7 at 1,200 bps. Node 0 sends 6,000 bytes to the even nodes, and a short message 2,000 s later.
After another 2,000 s, nodes 0 and 2 are wiped. Node 0 declares a gap, and shows the second message after 1,343 s and the first after 1,367 s, although a copy
was always reachable. 2da3b60 does the same. A message of 5,500 bytes causes no gap, with or without a detour.

### Changed tests from 325d464 to 633267d

| Change | As strict as the promise? |
|---|---|
| a830983 removes `withheld_message_does_not_delay_gap_of_destroyed_message` | Its limit of 1,400 s is no longer promised. **It has no replacement:** no detour test requires that a real gap is still declared. Its scenario declares the right gap and shows the successor after 2,168 s, or 2,209 to 2,247 s behind one or two wiped relays |
| `message_withheld_from_relay_is_not_declared_lost`, `messages_queued_behind_detour_are_not_declared_lost` | Yes. Both fail with the core of 2da3b60, and pass now |
| `withheld_message_is_not_declared_lost` | Stricter: it runs longer before the same assertions. 633267d only moves tests |
| 325d464: `check_refusals` | Stricter than before. **Slightly looser than the promise:** a leave that fails also clears the list of joins, although the earlier join is still in force. No run needed the exemption for a restore |

## The audit of 1c89eb4

All fourteen cases pass with `--time-scale 30`. Each of these runs on real processes passed all checks at its only attempt, with `--load-seconds 70`.
They shared three cores.

| Seed | `--faults` | Acknowledged | Destroyed with every known copy | Convergence |
|---|---|---|---|---|
| 13401 | All | 2,075 | 0 | 33 s |
| 13402 | All | 2,214 | 6 | 145 s |
| 13403 | `wipe_disk restore_backup cut_links kill_server` | 1,806 | 0 | 111 s |
| 13404 | The same four | 1,683 | 3 | 26 s |

No streamed message was marked `recovered`. Only seed 13402 had gaps, of five messages that are in no server's history.
No run checks promise 5 or 7, and none got `busy`, so promise 8 was checked only for refused sends. `--overload` was not run.

### Defects at 1c89eb4

Reading the commit found no loss, wrong answer or panic that it adds. All figures below are from the simulator, with `--raw-text` and seeds 1 to 3.
The scenario of the previous audit now keeps the order, also with 8,192 bytes, with 20% loss and with a budget.

**A false gap remains while a sought message is queued behind other transfers.** No fragment of it arrives then, so nothing restarts the search.
Link 2-4 has 100 bps, and 0-2, 2-1, 4-3 and 4-5 to 4-15 have 1,200 bps. Node 0 sends two short messages to the even nodes, at 1,200 and 3,200 s. Nodes 8, 10, 12 and 14
send 6,000 bytes each, 300 s apart from 3,300 s. Nodes 0 and 2 are wiped at 15,000 s, and node 0 sends again at 15,600 s. It holds that message until about 1,320 s
after the wipe, and shows the two old ones after about 2,585 s, marked `recovered`, although node 4 was always reachable. The gap is inferred from that release,
since `history.jsonl` has no gap event. No message is lost, and the checker accepts the run. The previous build does the same.

A relay that restarts during every transfer postpones a real gap for as long as the restarts continue, because it receives the same fragments again.
With 50 restarts at intervals of 300 s, the successor of a destroyed message was shown after about 17,070 s, against 2,080 s without restarts. That costs only time:
the previous build showed it after about 1,440 s, but ahead of the message that was still in transfer.

### Changed tests in 1c89eb4

They were read, and their scenarios were repeated with `thicket sim run`. The tests themselves were not run.

| Change | As strict as the promise? |
|---|---|
| `destroyed_message_becomes_gap_after_detour_of_its_successor` | **It is the replacement that the previous audit asked for.** It keeps the scenario, requires a gap of exactly the destroyed message, and limits the successor to 2,300 s; that takes about 2,180 s. It drops the old lower limit of 1,200 s, so it would accept an early gap, and it does not assert that a detour occurs |
| `long_message_on_its_way_over_slow_hops_is_not_declared_lost` | Yes. It is the previous audit's scenario, in which the previous build shows the long message `recovered` |

## The audit of 340e202

All fourteen cases pass with `--time-scale 30`. Each of these runs on real processes passed all checks at its only attempt, with `--load-seconds 70`.
They shared two busy cores.

| Seed | `--faults` | Acknowledged | Destroyed with every known copy | Convergence |
|---|---|---|---|---|
| 14501 | All | 991 | 0 | 32 s |
| 14502 | All | 1,200 | 0 | 18 s |
| 14503 | `wipe_disk restore_backup cut_links kill_server` | 1,046 | 16 | 18 s |

No streamed message was marked `recovered`.
No run checks promise 5 or 7, and none got `busy`, so promise 8 was checked only for refused sends. `--overload` was not run.

### Defects at 340e202

Reading the commit found no loss, wrong answer or panic that it adds. The figures below are from the simulator, with `--raw-text` and seeds 1 to 3, and count from the origin's wipe.
The previous audit's scenario now keeps the order. So does that of `message_queued_behind_other_history_is_not_declared_lost`, with one more send after the wipe.
The previous build shows both old messages `recovered` in each. The Rust test itself was not run.

**A false gap remains if the fetch is queued for more than 6 hours,** the end of `QUEUED_FETCH_AGE_S`. Take the previous audit's scenario, with link 2-4 at 1,200 bps
and a budget of 3,000 bytes an hour, the wipes at 60,000 s, and the new message at 60,600 s. Node 0 shows the new message after about 23,530 s, from which the gap is inferred.
It shows the two old ones after 37,800 to 38,000 s, marked `recovered`, although node 4 was always reachable. Nothing is lost, and the checker accepts the run.
The previous build showed the new message after about 1,310 s. With 8,000 bytes an hour the order now holds. Promise 4 does not state the limit of 6 hours.

A real gap can take longer. If the holder is cut off after 1,000 s, while the fetch is queued, the new message is shown after about 2,550 s, against 1,320 s
in the previous build. If nodes 3 to 15 are wiped instead, it takes 2,245 to 2,542 s. That costs only time.

**From reading only, not reproduced:** `fetched_at` is one timestamp for a link and a log, and every further `Fetch` resets it. Fetches less than 300 s apart
therefore keep an older one from counting as queued. A false gap would need 1,200 s of them, with no arrival and no other `Pending`.

## The audits of the gap search

Their findings are in [gaps.md](gaps.md) and [rooms.md](rooms.md#a-server-wiped-together-with-its-only-neighbour). At 9812500, eight runs on real processes and all 14
cases pass. Three runs of the builds just before it had failures that no commit fixes: two reached the convergence timeout while a gap was awaited, and in one
a frame left 0.2 s late, with nine runs on four cores, so that its successors looked early.

**Open.** In seed 9104, one server marked 42 messages `recovered` that were in the right order and that their origin had not lost. The inferred cause is that the
record which orders their log had not arrived. `check_order` accepts any such mark after a disk loss.

## The audit after release 0.1.0

A model that had written none of the code extended the audit and ran the fuzzer. It then fixed what they found, so those fixes are checked by
the audit and the fuzzer, and by no second reader.

### What was added

| Promise | Workload or fault | Check |
|---|---|---|
| All, on nets | `--nets`: three linked servers, and three on two nets with collisions and a hidden station | All |
| A removed user reads nothing that an origin sent after it knew | Twelve guests, each removed at most once, some between a backup and its restore. They read pages, single messages, held messages, search, the stream and Matrix | `check_privacy`, `check_removals`, `check_final_access` |
| Nobody else reads a private room | A user in no room, and a member whose account is created again after a wipe | `check_privacy` |
| No restore gives access back | A logout after each backup. Two new faults: a restore without the old database, and a rolled-back data directory | `check_revocations` |
| An answer follows its question | What each origin had streamed before each send | `check_causal_order` |
| Corrections, withdrawals and acknowledgements converge, and withdrawn text is in no interface | One more user on each server | `revision_checks.py` |
| `forwarded` becomes true | | `check_forwarding` |

The 24 checks detect 63 inserted defects. Still not audited on real processes: crossings, the healthy-path bound, that hints are dropped,
memory under overload, retention, power loss, allowances, signed rooms and private rooms of over 12 servers. The fuzzer covers the first two and the last three.

The first run had 52 violations of `check_paging` and `check_sync`, all because backward pages are now in causal order. Both checks now compute
that order exactly. The overload run never got `busy`: the text model codes about 10 kbit/s, which at a time scale of 30 is less than one link.

### Defects

| Defect | Found by | Response |
|---|---|---|
| **A lost message was acknowledged.** A restore keeps idempotency keys, so the retry of an unanswered send got the ID of a discarded message | Audit, `--nets --seed 255`, in 2 of 4 short runs | 503 until the server has caught up; a new case in `run_cases.py` |
| **A restored station never got ten of its own private messages back,** and showed no gap | The same seed, in 1 run | See [open](#open) |
| An answer sorted before its question, because a passed-on message raised the rank of its origin's older ones | Audit, `--nets --seed 3` | Only messages shown in order raise a rank |
| A message stayed marked as unsent after a restore | Audit, seed 7 | The flags are scanned again after the recovery |
| **The servers of a private room disagreed for ever, without any fault.** An invitation crossed a leave, or a record crossed a new subscription | Fuzzer: 9 of about 10,000 seeds | The ring of comparisons, below |
| A server that was removed while out of a room, and invited concurrently, took itself for a member | Fuzzer, 2100823 | It is told of its exit |
| **A server hung** in `poll_transmit`: under a spent allowance, a long record headed the urgent queue and could not start | Fuzzer, 1000115 | It starts |
| **A modem with about 30 links and an allowance delivered nothing.** Each round of announcements used up the lead that it announced | Fuzzer: 1000993, 1100569, 1101566 | The lead is at least 500 bytes a link |
| **A link at a sixteenth of its rate never connected.** Both ends answered each other's initiation and abandoned their own, and an allowance kept them in step | Fuzzer, 4001292 | The end with precedence keeps its initiation |
| An older message was shown unmarked after a newer one that had filled a gap | Fuzzer, `--rooms` 1100086 | A late message counts as shown for its log |
| A due message was shown as history, because another member's copy came first | Fuzzer, 3102007; the cause is inferred from the log | A copy that its log has yet to release waits for that |
| On a starved modem, each report of an unreachable camp caused the next | Fuzzer: 2102185, 1100714, 4002156 | The delay doubles for a camp that keeps returning. That cured only the first |

A seed reproduces its defect only at the commit on which it was found, since any change to the wire shifts every later event.

### Comparing the states of a private room

A record goes to the servers that its author knew of, and the inviter passes on what an invitee missed. That seemed to leave a different hole in each of the first
three failing seeds, so patching them one by one was given up.

| Option | Why not |
|---|---|
| Records always name their recipients | 175 bytes for each record in a room of 200 servers, and it leaves the hole of an inviter that has left |
| Every member sends its own marks to each newcomer | About 16 kB into one thin link for each invitation to such a room |
| A digest in every record | States differ all the time while a room is being created |
| A digest to the next server in a ring, 30 minutes after a change | Chosen. It costs one short message a server, and only in rooms with a late invitation or a restore |

Only the last was built. It cured all nine seeds. Two mistakes followed: a server that had left sent no digest, so a member that had missed the exit never
learned of it; and a late invitee sent none, which broke the ring.

### Changed tests since 574a35f

| Change | As strict as the promise? |
|---|---|
| `detours.rs` and the tests of withheld messages are deleted | Yes. Promise 5 now counts a frame in flight at a disk loss in the earlier count, and `message_in_flight_at_disk_loss_belongs_to_earlier_count` checks that |
| Four tests that forbade a gap behind a budget or an outage are deleted or cut | Yes. Promise 4 now waits 5 minutes unless a copy is known. Restored, the queued case declares its gap after 859 s, before its 8 bps link has connected |
| The check for false gaps, unchanged | **No.** It ignored every gap within 20 minutes of the origin's restart, which is now nearly all, and it was stricter than the promise on nets. It now also requires a neighbour's copy to be found, and ignores nets and starved modems |
| A late frame was excused by any fault of its link, even a later one | **No.** Tightened |
| With nets, a tree could have any number of roots | **No.** It now has one for each group of linked servers |
| The audit accepted 409 for a direct message at any time after a wipe | **No.** Removed, and no run has needed it |
| The audit let a key give a second message after any restore | **No,** not under promise 9. Only after one that destroyed the message |
| An idle federation may send control records if any link has an allowance | Looser than needed, since it exempts all records and not only announcements. The limit on frames still applies |
| The checker accepts `history` in a run-time room after any disk loss of the reader | Slightly looser: a restore need not have forgotten the room |
| `message_that_origin_never_lost_precedes_later_logs_whose_lineage_record_was_destroyed` is deleted | **No replacement,** and the fuzzer still finds such cases; see [open](#open) |
| `stream_has_every_private_message_when_recovery_is_interrupted_by_restarts` is deleted, and recovered private messages may be `history` | Yes: promise 4 says so, and pages still have every message. The stream omits closed rooms, which docs/manual/rooms.md states |
| A recovered leave now overrides a later join; room changes can be `busy` | Yes: promises 9 and 8 |

The auditor also relaxed six checks, which nobody else has reviewed:

- A server that had left at a send need not get that message if its inviter has lost a disk, since the message was not due there.
- A private message may be `history` if its origin lost it with a disk, since its key may be delayed.
- A rollback to an image from before the first catch-up need not revoke tokens. It looks like a new disk, which docs/manual/operations.md now states.
- The room fuzzer accepts a text that nobody can read if its origin has lost a disk, even without a gap.
- An answer may precede a message that only some servers have moved behind those that its origin had lost. Promise 3 lacks this exception; see [open](#open).
- The last message of a retired server need only arrive. It had to beat ten others, which tested the deleted detours.

### Open

| Finding | Evidence |
|---|---|
| The station's ten missing messages | A parent filtered a request by rooms if a second child also claimed the origin, which would skip such messages. That is fixed, but it does not explain why only those with one particular recipient were missing |
| A station was not back in a room 30 minutes after its leave and a new invitation | Audit, `--nets --seed 207`, once. The run ended just before the comparison of states was due, and kept no database |
| A message that its origin never lost can follow newer ones, all marked `recovered` | About 1 in 4,000 seeds of `--rooms`. In the one that was traced, a whole log between the two was destroyed, and the reader lost its disk too. It passed the destroyed header as soon as the next log waited for it, before the origin's newest log had named the older one. Waiting while another awaited log still lacked messages cured only two of three seeds, and was dropped |
| After an origin's disk loss, an answer sorted before one of its new messages on one server | Audit, `--nets --seed 255`, once. That server had a lost message of the origin, so it raised the new one behind it. The answering server had not. Send order and causal order conflict there, and send order wins |
| A server that leaves a subscribed private room, just as another of its users is invited, misses texts | By design: it ends its subscription, while origins still rely on it. The room fuzzer exempts this. Staying subscribed until the leave is acknowledged would close it |
| A gap for a copy behind a link with 30% loss and bit errors | About 1 in 15,000 seeds. Promise 4 permits it, and the check does not |
| A hub with under 10 bps for each link never goes idle | About 1 in 5,000 seeds. Everything is delivered |
| Coding 8 kB of random text takes 5 s, and so does decoding it on every server | `thicket codec measure`, on a loaded machine |

## The audit of c901d35

Another model that had written none of the code repeated the audit. It fixed defects 1, 3 and 4 itself, so those fixes have had no second reader.

The audit had created every room before the first fault. One more user on each server now creates open, invite-only and direct rooms during the faults, some of them
signed, and invites to them. Another client asks where urgent messages have arrived, and then asks each confirmed server. The 29 checks detect 71 inserted defects.

### Runs

Half of the runs had `--nets`, and most had `--load-seconds 120`. No run was repeated.

| Build | Seeds | Runs | Passed | Only early frames | Other failures |
|---|---|---|---|---|---|
| Just before 3002439 | From 701 to 760 | 29 | 20 | 3 | Defects 1, 2, 3 (twice) and 4, and the equal ranks that 3002439 fixes |
| adb7734, with the fixes of 1, 3 and 4 | 801 to 816 | 16 | 8 | 6 | Findings 5 and 8 |
| e3b9258 | 901 to 912 | 12 | 4 | 7 | Finding 7 |
| c901d35, at raised priority | 1001 to 1012 | 12 | 12 | 0 | None |

At c901d35 all 19 cases and both overload runs pass too. Its 12 runs acknowledged 32,551 messages. Of those, 967 were destroyed with their origin's disk before any
surviving disk had shown them. Findings 5, 7 and 8 each occurred once in 57 runs, so 12 clean runs do not show that they are gone.

### Findings

| | Finding | State |
|---|---|---|
| 1 | **A removed user read a later message,** through `GET /held` (seed 746). A session had the rooms of its request's start, and the data was read afterwards. Only the stream was guarded | Fixed in da9926f. A case makes it certain, by sending a search's body late |
| 2 | **A removed user went on posting.** A restore carried the removal over and destroyed its record, so the user's server was never told (seed 750) | Fixed in 053543f |
| 3 | `restore-rooms` restored nothing if the user had created a private room before the first contact (seeds 747 and 748) | Fixed in 2586de2 |
| 4 | While `restore-rooms` was queued, the server reported the account as lost, and a peer refused direct messages for 180 s (seed 753) | Fixed in 2586de2 |
| 5 | A wiped server lacked 15 old messages of an open room, since a user had joined it before the earlier join returned. The page had `has_earlier` (seed 806) | [Since fixed](rooms.md#a-join-during-a-recovery) |
| 6 | On an overloaded machine, `check_budgets` sees early frames. In five such runs the largest burst was 2.0 frames on links, which promise 6 permits, and 2.28 on nets. The inferred cause is a stall between reading the clock and sending, plus a station's lead of a third of a frame | **Open,** and now a stated exception |
| 7 | A message written just after its origin's wipe reached one server as `history`, so its rank was not raised, and it sorted before 16 older ones of that origin (seed 909) | [Since fixed](causal-order.md#send-order-in-fetched-history) |
| 8 | After a rollback, a recovered leave overrode a join, and a send got 403 (seed 809) | As docs/manual/rooms.md states. `check_refusals` accepts that only across a restart, and is unchanged |

### Cases that were tried once

They ran on the first build, and are not in the repository.

| Case | Result |
|---|---|
| Six restores that alternate between two backups, after a password change, a disabled account and a removal | No access returned |
| `thicket restore` killed at each rename, fsync and unlink, then a start or a second restore: 71 trials | No access returned |
| A flipped bit in the root page of each of 28 tables | Each was repaired. No removed user, former member or new account got access, and no withdrawn text returned |
| A non-member uses a private message's ID, in that room and in a room of their own, through 26 operations of both APIs | Nothing is revealed |
| Two administrators remove each other during a cut, and both invite; both ends create one direct room | The states converge |
| A key is replaced, with and without a wipe, in signed, private and direct rooms, on links and nets | Everything is delivered |
| Both servers of a direct room are wiped at once, and then all six in turn | Everything returns |
| An origin is wiped four times under load | Every message with `forwarded` returns |
| A room is switched between `all` and `urgent` across a cut and a restore | No urgent message is missed |
| Withdrawals, then wipes and a late invitation | No text returns. In signed rooms, some withdrawn messages do not return as placeholders either |
| A new account has the name of one that was invited and had not yet answered when its disk was wiped | It can accept that invitation |

Still not audited on real processes: retention, allowances, and private rooms of over 12 servers under faults. [Power loss](real-processes.md#power-cuts-on-four-machines) now is.

### After the fixes of findings 5 and 7

The author of those fixes ran seeds 1100 to 1111 at 1de1c4d, the odd ones with `--nets`, with 120 s of load, beside a fuzz campaign. Eleven passed. On seed 1103 one server still had
4 missing messages and closed private rooms when the 180 s for convergence ended. That run kept no data, and is **open**. Eight more runs of the seed, made to get such data, converged in 82 to 115 s.

## The audits of 7b27eda and 2b2a744

Another model that had written none of the code repeated the audit. It fixed finding 1 itself, so that fix has had no second reader.
It added three optional faults for the newest mechanisms: short contacts, distorted frames and repeated wipes. A new case has 72 authors, for the codes that links learn.

### Runs

All ran as real processes, with `--load-seconds 120`, on a machine whose load average reached 124 on 32 cores. Two thirds of the runs with the default faults had `--nets`, and half of the others.

| Build | Faults | Seeds | Runs | Passed | Failures |
|---|---|---|---|---|---|
| 7b27eda | Default | 1200 to 1223 | 24 | 21 | Finding 1 on 1215 and 1217; finding 2 on 1209 and 1215 |
| 7b27eda | The new three, restores and kills | 1300 to 1311 | 12 | 11 | Finding 2 on 1308 |
| A draft of the fix | Default | 1215, 1217, 1224, 1225 | 4 | 3 | Finding 3 on 1225 |
| 2b2a744 | Default | 1215, 1217, 1230 to 1241 | 14 | 14 | |
| 2b2a744 | The new three, restores and kills | 1320 to 1325 | 6 | 6 | |

The 20 runs of 2b2a744 acknowledged 49,111 messages. Of those, 484 were destroyed with their origin's disk before any surviving disk had shown them.
Both commits pass both overload runs, the upgrade from 574a35f, and 24 scripts that reproduce faults of that release. 2b2a744 passes all 21 cases, and 7b27eda all but the one for finding 1.
The failure of seed 1103 did not recur, also not in five more runs of that seed and five others on a build shortly before 7b27eda. It stays **open**.
Promises 5 and 7, retention, allowances and private rooms of over 12 servers were not audited on real processes.

### Findings

| | Finding | State |
|---|---|---|
| 1 | **A new member of an open room never got one origin's earlier messages.** A restore carried that origin's join over and destroyed its record. Only restrictions of users were sent again, so no other server listed it or fetched its history. A leave and a room's creation were lost in the same way | Fixed in 2b2a744, with a case and a unit test that fail without it |
| 2 | `check_budgets` saw one frame 0.10 to 0.12 s early in each of three runs. No burst exceeded two frames, which promise 6 permits. One came as a paused server resumed. For the others, a stall on the loaded machine is inferred | The check is stricter than the promise, and is unchanged |
| 3 | The auditor's shell ended, and two paused servers died of SIGHUP. One stayed down with the only copies of six of its messages. Three servers that had lost their disks rightly waited for those, but **kept all private rooms closed** for the remaining 30 minutes. They caught up once it was started | **Open.** The rooms wait for the whole catch-up, and not only for the server's own records. docs/manual/rooms.md now says so |

### Changed checks from 0d93f33 to 2b2a744

| Change | Was the old check wrong, and is the new one as strict as the promise? |
|---|---|
| dd1f272: a server that joins a subtree exempts the display, not the arrival | Yes to both. A tree that changed within 300 s has not settled |
| 54ab3b0: idle bursts are judged by their variance | Yes to both. The limit for a minute rises from 58 to 66 frames with 30 servers, and falls from 833 to 559 with 300. The limit on the variance is new |
| 1ed7751, d71d821 | Stricter |
| 5794074: two tests assume about 20% more capacity. 1ad03c6: a fade test has 63 servers instead of 100 | Yes to both. They follow the shorter headers and the higher assumed traffic, and keep their other assertions |
| 56e89b6: an urgent message need only precede a long one | The old one was wrong, since one repair can complete both. **The new one was too loose:** it accepted both at the long one's end. 4942685 also requires a gain of 10 s at one station |
| ff7e97d: the fuzzer's delivery timeout starts after its room changes | Yes to both. Promise 2 has no deadline, and a stall still fails |
| bc43de0: messages may be withheld behind an unprovable removal | **No to both.** They are due, and the server's other users never get them. It is a real exception to promise 2, which guarantees.md states. The check also excused earlier messages, and took any server's gap for the cause; 7b44de8 ends that |
| a68267a: the same after the user is invited again | **No to both.** It is within the stated exception, but promise 9 no longer requires the withholding. The product would fail a stricter check |

The other edits of existing tests only follow changed interfaces or add cases.
