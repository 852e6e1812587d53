# Disk writes

## The problem

At `peak`, the busiest server wrote about 10 GB a day to store 50 MB, and camps run on SD cards. Promise 1 needs an fsync
before a message is shown or acknowledged, so the target of 2 GB had to come from the size of each commit.

Figures are `write_bytes` of `/proc/PID/io` for real processes under `thicket cluster run`, on ext4, scaled to a day of
scenario time. They include the cluster's trace file, about 0.13 GB at the busiest server.

A parse of the busiest server's log showed 3.85 commits a second, 95% of them with a message, and 5.7 pages in each. The
kernel writes at least one 4,096-byte block for each fsync, so the floor is 1.36 GB a day.

## What was built

A compact write-ahead log under SQLite's VFS: each commit is one appended record with the changed bytes of each page.
SQLite sees an ordinary log, so snapshots, other processes and recovery work as before. Because the log is small, a
checkpoint can wait for 30,000 frames instead of 1,000.

100 servers, seed 11, one run each, 520 s of traffic at time scale 3. That window has no checkpoint of the compact log.

| Step | Median, GB a day | Busiest |
|---|---|---|
| SQLite's log | 3.65 | 9.80 |
| Compact log, grown by writing zeros | 0.86 | 2.38 |
| Also: shifted cell pointers as one run, 200 deltas between whole pages instead of 64, `fallocate` instead of zeros | 0.67 | 1.89 |

The three changes of the last row were measured together. By the parse, a record had 1,295 bytes before them, 770 of
them for three indexes, and the zeros wrote each byte twice.

The final log on three other seeds, with 300 servers and 1,540 s of traffic, which is longer than the interval between
checkpoints at 3.85 commits a second. SQLite's log was not run on these seeds.

| Seed | Median, GB a day | Busiest |
|---|---|---|
| 21 | 0.71 | 1.73 |
| 22 | 0.64 | 1.72 |
| 23 | 0.66 | 1.73 |

The time scale hides two thirds of the kernel's periodic writes of the log's index, an estimated 0.06 GB.

## Rejected

| Option | Why |
|---|---|
| Pages of 512 bytes (not built) | An estimated 2.3 GB, since a commit still straddles two blocks, and every database would be rewritten |
| `synchronous = NORMAL` with a log of logical changes (not built) | The kernel still writes SQLite's log within 30 s |
| One SQLite transaction for many messages (not built) | Readers and `thicket user` would wait for it |
| A small, unsynced log that is rewritten in place (not built) | Each message dirties a random index page, which the kernel writes every 30 s: an estimated 2.2 GB on top of the floor |
| At least 250 ms between commits (not built) | 26% fewer commits by a Poisson estimate, but it delays every hop through a busy relay, and exceeds the 100 ms of lag that the links allow for |
| `O_DIRECT` with sectors of 512 bytes (not built) | It would lower the figure but hardly the wear, since flash maps 4 KB or more |

## What went wrong

- Wrong guess: that a different file name protects the log from other SQLite programs. One that stays open after a crash
  keeps an index that says the log is empty, and the server would then overwrite its commits. While the log has frames,
  `thicket.db-wal` is therefore a directory, and such programs fail to open the database. `standard_log` brings SQLite's log back.
- With 30,000 frames, SQLite extends the log's index, and does so after the fsync. On a real, full tmpfs a send got 503 and
  appeared after the restart, and that restart failed until space was freed. The index is now allocated at the start, from a reserve file.
- The torn-write test of SQLite's own log failed for a new seed. A page's trailer cancels out of the frame's checksum, so a
  power cut that lost only that sector left a frame that recovery accepted and every read rejected. Recovery now checks the page's CRC too.

Not measured: a server whose retention deletes as much as it stores, a real SD card, and a real power cut.
