# Storage, retention and roster changes

Figures are from real processes on a 32-core virtual machine with ext4, shared with builds (load average 30 to 50), so
single timings vary by about 30%. Options marked "not built" were rejected by reasoning and have no numbers.

## Layout

The core reads by (log, sequence), clients read by (room, position), and retention deletes by age. Messages are in one
SQLite table in arrival order, with an index by log, and the timeline is a second table with an index by room.
Clustering messages by log (not built) would make catch-up reads sequential, but would need another index for age, and
catch-up is limited by the radio by three orders of magnitude: 36,000 messages take the store 2 s.

`cargo bench --bench large_store`, first version, empty and full alternately, page cache warm. The full store has 10
million messages of 300 origins in 3,900 logs, and takes 1,170 MB.

| Store | Start, ms | Private memory, MB | Median send, µs | Catch-up of 36,000, s |
|---|---|---|---|---|
| empty | 16, 19, 21, 53, 32 | 3.7 | 354, 318, 350, 364, 402 | 1.88, 1.61, 1.79, 1.82, 1.96 |
| full | 20, 19, 15, 16, 19 | 5.3 | 377, 364, 410, 472, 549 | 1.92, 1.93, 1.70, 2.07, 1.80 |

That met the targets (2 s, 64 MB, 1.5 times), so page and cache sizes stay at SQLite's defaults. What does grow is the
number of logs, one for each start of each server, which never expire. With daily restarts
(`--start-count 90 --message-count 1000000`, 27,000 logs) memory was 15.2 MB, about 430 bytes a log, and catch-up took
2.23, 2.01 and 1.85 s against 1.43, 1.87 and 1.80 s. At that rate a server passes 32 MB after about 7 months. Settled
logs should eventually be dropped from memory; `scale.md` says why that was not built.

Admission control later limited an origin's unsent backlog, so the benchmark's backlog fell to 18,000. One round of that
version is in `docs/manual/operations.md`.

With 30 processes at 4.6 messages/s (`scenario generate demo --nodes 30 --rate 5 --duration-s 240`, in which a server
shows three quarters of all messages), private memory was at most 4.8 MB. CPU in the busiest minute was 0.95% of a core
at the median and 2.0% at most, over the 1% target. In `perf`, at least 38% of the samples were in the text model and 28%
in the kernel; SQLite's interpreter had 1%.

## Cursors

A position alone is reused after a restore. One random identifier for the database (not built) is restored with it, and
one for each start (not built) invalidates every cursor at every restart. A cursor therefore carries the random tag of
the process that wrote its row. It stays valid exactly as long as that row does.

## Damage

- SQLite has no checksums on values, and arithmetic coding turns any bits into fluent text. When the built-in model
  changed during development, the fixture's "Convoy 7 arrives at 14:35 with 40 tents" decoded without error as "I can
  sleep 32 Lady. Just ask him if i reject the RAM". So each message has a CRC-32, a payload is decoded only with the
  model that it names, and the fixture test pins model 0.
- Wrong guess: that rejecting a database after opening it leaves it untouched. SQLite deletes the write-ahead log of a
  zero-length database on the first read. A test found this; the length is now checked first.
- A full integrity check at each start (not built) reads 1.2 GB. It runs in backup and restore instead, so damage to
  old rows is found when they are read or backed up.

## Page checksums

The audit changed "100 litres" to "900 litres" in a cached body, and flipped bits in an index, without an error. A
checksum for each row (not built) cannot cover an index. SQLite's `cksumvfs` extension is not in the bundled source, so
`integrity/vfs.rs` is a VFS of our own, with a CRC-32 in 12 reserved bytes of each page.

The hard part is the write-ahead log, since SQLite computes a frame's checksum before the VFS sees the page.

| Option | Result |
|---|---|
| Add the CRC at the checkpoint (not built) | Reads from the log are unverified, and a damaged frame gets a valid CRC. A checkpoint by the `sqlite3` shell writes pages with stale CRCs |
| Add it in the log, and remove it at each read (not built) | Any other SQLite program sees invalid frames, and discards the log |
| Add it in the log, with two words that cancel it in the frame's linear checksum | Chosen. It costs 8 more bytes a page |

The CRC omits the page number, because SQLite writes a frame's page before the header that names it. The messages' own
CRC stays: it is the only check of a version 1 backup's text, and also detects an intact but outdated overflow page.

Wrong guess: that `VACUUM INTO` reads every page. The test that flips bits in each page found one that it skips, so
`integrity_check` runs on the source instead of the copy.

The store alone, release build, 500,000 messages of 300 origins, old and new alternately on four cores shared with builds:

| | Without checksums | With checksums |
|---|---|---|
| Size, MB | 59.0 | 59.6 |
| Bulk insert, s | 7.0, 8.0, 6.6 | 14.7, 7.3, 7.0 |
| Median commit of one message, µs | 343, 313, 269 | 259, 231, 294 |
| Backup, s; the second includes the full integrity check | 1.57, 0.74, 0.72 | 1.93, 1.26, 1.46 |

The noise exceeds any difference in the write times. With 10 million messages and 1.2 GB, the upgrade took 55 s in one
run, and opening the store afterwards took 0.9, 0.7 and 4.7 ms.

## The write-ahead log

SQLite checkpoints when its last connection closes, but a read-only one cannot, so the driver checkpoints explicitly.

After a crash, a valid commit frame after an invalid frame does not prove damage: power loss can keep the last sector of
a transaction and lose an earlier one. A valid frame *after* that commit frame does, since it was written after the
fsync. The scan itself syncs the log, because recovery also accepts a transaction that was killed before its fsync. The
tests tear commits and checkpoints by sector; no real power cut was tried. Damage to the last transaction remains
undetected. A commit counter in a second file (not built) would detect it, at a second fsync for each commit. The frame
count in `thicket.db-shm` (not built) is free but does not survive power loss, and closing a second descriptor of that
file releases the process's POSIX locks.

## The database's owner

A server's public key changes at a rotation, and its name repeats across federations. Its ID and the coalition key never
change, so the `owner` table records those. Version 1 has no such record, but `sent_messages` holds only the server's
own logs.

## Stored state as input

`run_on_edited_state` edits the integers of a running node's stored state and restarts it among its peers. All of its
first 40 runs panicked, at three sites, on state that decoded: `shown_end` above `known_end`, or a joined room that was
not created at run time. `Logs::load` now checks these bounds. Edited rows and edited version 1 files caused no panic in
the store's queries.

## Full disk

`RLIMIT_FSIZE` (not built) would also break the trace and the log, and a small file system needs root. The injected
fault sets `PRAGMA query_only`. One run on a real 24 MB tmpfs found what the injected test had missed, because its
server had no links: the status has no links while storage fails, and the log monitor indexed into them and crashed the
server just after recovery. After the fix, with the disk filled twice and a SIGKILL while full, 220 of 220 sends got 503,
every read succeeded, and both servers showed all 380 acknowledged messages in order.

## Retention

Deleting rows alone is wrong: a supplier's coverage says that it holds everything, so it would answer a late requester
with silence. Dropping the coverage is wrong too, since the requester then waits forever. A supplier now sends an
`Expired` record and answers nothing until that is acknowledged; the requester shows a gap and passes the record on.
Room and roster records never expire and still flow through the expired range.

- Wrong first version: every node claimed coverage of all rooms below its expiry. A relay that had never carried a
  private room then skipped that room's old membership records. Only the origin makes this claim now
  (`relay_does_not_skip_old_record_of_room_that_it_never_carried`).
- A short run of messages for other rooms is normally not reported. From a quiet origin it could stay unreported for 90
  days and become a false gap, so it is reported every 6 hours.
- Age by wall clock (not built) deletes everything when the clock jumps a year ahead. Age is the server's accumulated
  running time, checkpointed every 10 minutes, which can only be too low.
- A size limit that deletes by default would break the delivery promise, so it only warns unless `min_days` is lowered.

## Roster

A numbered chain of updates (not built) lets one mislaid update block the retirement of a stolen server. Each update
carries one server's whole entry instead, and the highest version wins. The roster is recomputed from the file and the
stored update messages, so a restore needs no special case. The protocol restarts only at the neighbours of the changed
server.

A re-keyed relay deadlocks: the camp behind it needs the update in order to accept the relay, and can get it only from
the relay. Handshakes therefore also try `previous_key_file`.

A retired origin's gaps could be declared by the root and spread with `Expired` (not built), but a cut-off region has
its own root, which would give up for good on messages that exist elsewhere. Each node closes them alone after an hour
without progress and keeps requesting them, so a wrong decision costs order, marked `recovered`, and no message.

## KISS

The framing follows the transparency rules in Chepponis and Karn's paper, and a test exchanges AX.25 frames with Dire Wolf's
`kissutil`. Once, two servers also ran through two Dire Wolf 1.6 modems on pseudo-terminals, whose 1200 baud audio was
joined by pipes. The link was up within 4 s and carried a roster update, with 29 frames and none lost. No radio was
involved. An AX.25 header costs 16 bytes a frame, as much as a message, so headers of 0 and 2 bytes exist as well.
