# Damage, restores, roster conflicts and moving peers

Options marked "not built" were rejected by reasoning and have no numbers.

## Repairing a damaged page

One flipped bit made a room's history fail for good, and a neighbour's request for that message restarted storage in a loop.
SQL can neither delete nor overwrite the rows of an unreadable page.

| Option | Result |
|---|---|
| Replace the page by one with placeholder rows, and delete those (not built) | No copy is needed, but every index must agree with the placeholders, so each new index could break it |
| Correct a single bit from the CRC (not built) | It does not help against a zeroed page, and 1 in 2^17 other damages would be "corrected" wrongly |
| Copy the readable rows while the server is stopped (not built) | Simple, but the camp is down for the whole copy |
| Copy the three large tables while it runs, track their changes with SQLite's update hook, and copy the rest in a restart | Chosen. It reads the list of tables from the schema, so new tables need no code |

With 2 million messages (287 MB) and one zeroed page, the copy took 26.9 s and the part that needs the server stopped
149 ms, in one run of `cargo bench --bench large_store -- --repair --message-count 2000000`. 56 messages were lost with the page.

The index by log names the messages of a lost table page. Each becomes a gap at its own timeline position and returns
there, so cursors stay valid and nobody sees it twice. The first version dropped all protocol state if any of it was lost, which
refetches 90 days over HF for one page; the rest is now kept if the lost keys are only those of logs.

Damage to the first page or to the list of tables loses whole tables although their pages are intact. Finding them again
needs a parser of SQLite's file format, which was not built.

## Restores

A restore copies the accounts from the database that it replaces. Wrong guess: that any readable database will do. After a
disk is replaced, the server may have run once and made an empty one, whose accounts would erase the backup's. A random ID
and the access version now prove that the replaced database is a later state of the backup.

A restore, a repair and a new disk all look like a rollback to the neighbours. A flag that lasts until the next catch-up keeps
these from revoking tokens a second time.

## One number for two camps

Putting a hash of the roster in each handshake (not built) would separate neighbours whenever one lacks an update. So only
the founding names are compared. Later conflicts are refused where the update is applied, and otherwise found by any server
that stores both updates, at no cost on the wire. Choosing a winner (the earlier rule) gave one camp the other's messages. A
disputed number instead gets an entry that no name or key matches, so links, addresses and rooms stop using it without
further code.

A signed message that replaces the coalition's key (not built) could also be sent by a thief, and does not help if the key
is lost. One command at each camp covers both cases.

## Peers behind NAT

Frames carry no connection ID, and one would cost bytes on every frame. A datagram from an unknown address is instead tried
against each link of its socket. `handle_datagram` could not do that, since it counts airtime for whatever fails, so
`is_from_peer` checks without recording. A handshake costs a key exchange for each link, so failed searches are limited to a
tenth of the time.

## Sends during a backlog

A send waited until the feed had decoded every earlier row, so that the sender's next sync would see it. A timeout of 40 ms
was the first fix, but it made that guarantee depend on the machine's load. The send now waits only if at most 8 rows are
ahead of it.

`cargo bench --bench large_store -- --urgent-send`, a real process that receives 18,000 messages, on a shared machine:

| Version | p99 when idle, ms | p99 during the backlog, ms | Slowest send |
|---|---|---|---|
| Without the wait; load average above 100 | 13.5, 17.8 | 45.7, 59.9 | 7.3 s, 11.6 s |
| Also 8 datagrams in a transaction instead of 256, and reads of 2 messages from a stripe instead of 128; load average 35 to 75 | 2.8, 2.6, 14.6 | 9.9, 7.3, 30.9 | 371, 338, 192 ms |

Wrong guess: that the slowest send still waited for the feed. In `perf`, 70% of the samples were reads of a striped log,
which passes one message per turn and read a whole batch for it. The last two changes were measured together.

## Provisioning 5,000 camps

With 0.3.0, `provision` took 719 s for 5,000 camps and their rooms, and would have written about 14 GB. Each new room's name was normalized again for
every earlier room, and each camp got its own copy of a roster of 2.9 MB.

Names are now looked up by their skeletons, camps by a map, and large rosters are hard links. On a machine with more runnable threads than cores, the
first run took 19.5 s, of which 7.3 s were user time, and wrote 65 MB. A run without changes took 6.5 s. The rest is mostly seven fsyncs a camp.
Hard links for all sizes were rejected: someone who runs a small trial inside the output directory may overwrite one camp's roster in place.
