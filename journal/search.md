# Search

## The problem

Staff must find a message again in any script, within 200 ms at p99 over a million messages. Three things constrain the index:

- The busiest server writes 1.73 GB a day, and the limit is 2 GB ([disk-writes.md](disk-writes.md)). At 5 messages a second that leaves 600 bytes for each.
- Expired and withdrawn text must leave the disk, so an index may not keep terms until some later merge.
- Bodies are stored coded. Decoding took 11 ms a message on the loaded test machine, so a search cannot decode, and a start cannot wait for an index.

## Options

The first three rows are from a script on SQLite 3.40 with its standard log: 256,000 messages of `world-mix` (60 bytes on average), 256 in each
commit, and a checkpoint every 30,000 frames. The compact log would write less for all three.

| Index | Written, bytes a message | Size, bytes a message | Why not |
|---|---|---|---|
| FTS5, `unicode61` | 601 | 40 | Finds no word inside Chinese text, and by design none after an Arabic prefix |
| FTS5, `trigram` | 2,045 | 164 | 0.9 GB a day. Finds no word of two Chinese characters, which is the usual length |
| A packed copy of the folded text | 169 | 68 | Chosen |
| FTS5 with a tokenizer of our own (not built) | | | At least the first row's writes. Erasing a text also needs `secure-delete`, which rewrites a page for each term |
| The packed copy with a Bloom filter for each block (not built) | | | It would speed up rare words only. Common words that never meet still scan everything, and those set the p99 |

The copy has one row for 256 timeline positions, written once. A trigger deletes the row whenever one of its sources changes, so no code that
deletes text needs to know of the index, and a background task builds it again. That task builds a row inside the writing transaction. Built
from a reader's snapshot, it could bring back a text that was withdrawn meanwhile. A search reads a block that has no row from the source tables, so
its answer never depends on the task, except for messages that were never decoded. Those are counted in the reply.

## Figures

Real processes: `cargo bench --bench search -- --bodies world-mix.txt` at 15bf7fc, on 32 cores with a load average of 50 to 70. The history repeats 997
bodies, the user is in 6 of 40 rooms, and a message is sent before each of 400 queries. Three quarters of the queries find too little to fill a
page, and so scan everything. Every answer is compared with a plain filter.

| | 10,000 messages, one run at 1c68e78 | 1,000,000 messages, three runs |
|---|---|---|
| Search, p50 | 3 ms | 53 / 65 / 51 ms |
| Search, p99 | 8 ms | 102 / 103 / 86 ms |
| Search for one word that occurs, p99 | 6 ms | 28 / 33 / 24 ms |
| Start with no index | 35 ms | 85 / 61 / 27 ms |
| Building the index from decoded bodies | 0.3 s | 61 / 60 / 49 s |
| Export of the user's rooms | 3,019 messages in 0.05 s | 282,451 messages in 7.7 / 7.8 / 6.4 s |
| Private memory | 13 MB | 16 / 19 / 16 MB |

A full scan reads 68 MB, at a little over 1 GB/s. Without decoded bodies, 5,000 messages took 111 s, since the task pauses for as long as it works.

Indexing 256,000 messages wrote 104 bytes for each, by `write_bytes` of the process. With a checkpoint of its 68 bytes, that is an estimated 0.07 GB a
day for a server that is in every room at `peak`, and 1.80 GB in all. It was not measured on a running federation, nor with retention overwriting old blocks.

## Limits

The time is linear in the history, and these figures are for a warm page cache. A slow board or a cold SD card will miss 200 ms at a million messages. A
request therefore returns after a second with a cursor, and the newest matches come first.

## Export

Quoting does not keep a spreadsheet from evaluating a cell. `="text"` keeps text without a visible mark, but is itself a formula, and a program would have to
parse it. An apostrophe is visible in some spreadsheets, so only cells that could be misread get one. A first rule, any cell with a digit and at most one
word, would also have marked user names such as `ali2` on the sheet of passwords. No spreadsheet program was run on the output.
