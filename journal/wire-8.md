# Numbers of wire version 8 and of protocol state 6

Several changes to the protocol are made side by side, and each adds records. Two of them could take one number without a conflict in
the source, since the constants are in different files. So each area has a range. A number that a change frees is that area's to reuse.
The type of a record is an Exp-Golomb code, but sorting the numbers by frequency [would save under 0.3%](link-targets.md#what-else-gained-nothing) of the wire bits, so they stay.

| Space | In version 7 | Subscriptions and scope | Announcements and detours | Durability and freshness | Rooms | Nets | Fast links, bundles | Equipment | Forms and files |
|---|---|---|---|---|---|---|---|---|---|
| Link control record | 0 to 43 | 44 to 49 | 50 to 53 | 54 to 57 | 58 | 59 | 60 to 62 | 63 to 66 | 67 to 70 |
| Optional record | 0 to 3, 5, 7, 10 | 4, 6 | 8 | 9, 11, 12 | 13 | 14 | 15, 16 | 17, 18 | 19, 20 |
| Link data item | 0 to 3 | 6 | 4, 5 | 7 | | | | | 8 |
| Net item | 0 to 19 | 26, 27 | | 24, 25 | | 20 to 23, 32 and above | | 28, 29 | 30, 31 |
| Message kind that expires | 0 to 8, 16, 17 | 18, 19 | | 20, 21 | 9 to 15 | | 22, 23 | | 24 to 39 |
| Message kind that is kept | 128, 140 | 141, 142 | | 143, 144 | 129 to 139 | | | 145 to 149 | 150 to 159 |

Message kinds are stored, so a released one is never reused.

## Stored state

A state key starts with the position of its variant in `StateKey`, so a range for each area would need unused variants between them.
Instead, new variants go at the end: two changes that add one then conflict in the source, and the later takes the next position.
The test `released_keys_keep_their_indexes` pins the positions that a release has written.

| Positions | Written by |
|---|---|
| 0 to 31 | 0.3.0 and earlier. A variant that falls out of use stays, as `Unused` and its position |
| 32 and above | State version 6, in the order of their addition |
