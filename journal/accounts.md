# Accounts in bulk

A coalition has 12,000 people, and accounts were added one command at a time.

## Import

| Decision | Alternative, and why not |
|---|---|
| Check every row first, and list the invalid ones | Stopping at the first error takes one run for each mistake in a long list |
| Print each batch's passwords, and then commit it | After a commit, a closed pipe would leave accounts whose passwords nobody has |
| 250 users in a transaction, hashed before it begins | A running server waits for the write lock, and hashing takes minutes |
| Skip other camps' rows, but refuse an unknown camp | Otherwise a misspelt camp silently loses its staff |
| Ignore and name unknown columns | Real lists have phone numbers and roles |

The heading `user;name`, split at commas, reads as `user name`, which is a valid heading too. The reader therefore takes the delimiter that gives the most columns.

Real processes at 1c68e78, one run on a loaded machine, with three rooms for each user:

| | 40 users | 12,000 users |
|---|---|---|
| Import | 0.5 s | 47 s on 6 threads, nearly all of it Argon2 |
| The same file again | 0.03 s | 0.3 s |
| Slowest of 60 sends to the server meanwhile | | 23 ms |
| `thicket user list`; a room's members; an initial Matrix sync | | 125, 39 and 69 ms |

Of 51 variants of a sample list, as spreadsheets and people save it, 39 gave the same accounts, 4 changed the content on purpose, and 8 were refused with their line or cause.

## Devices and passwords

Writing a device's last use at each request would cost an fsync for each, so the times are kept in memory and saved every 10 minutes. A device's first name
needs only two words of `User-Agent`, so it comes from a table of 15 entries instead of a parser library.

A restore keeps the passwords and tokens of the database that it replaces. If that is lost, nothing on the server knows who has changed a password. Voiding them all
would lock a camp out just after a disaster, so the restore revokes the tokens, says that old passwords work again, and names `thicket user reset-all`.

## Passwords after a restore

A restore that cannot read the previous database revoked the tokens and kept the backup's passwords, so a user who had been disabled since could
sign in again. It now locks them. Deleting them was rejected: after most disk failures nothing has changed, and the operator would have to hand a new
password to everybody. A rollback that a neighbour reveals, or that an automatic repair causes, still only revokes tokens. No operator need be
present then, and a lock would cut an unattended camp off.
