# Promises that contradicted each other

**Found by** a model that compared the documents of 3ade0ca with each other. These four were settled in the text. A fifth, on [slow camps](../replication/slow-camp-makes-small-room-busy.md), has its own page.

**A room's ID always works in a path, and an ambiguous name gets 409.** A seeded room's ID was its name. Take a user who is in a seeded and in a private room "medical", and a send to `/rooms/medical`.
One sender has stored the seeded room's ID. Another has always used that name for the private room. The request and the server's state are the same, and the second sender's text
[must not be published](../rooms/seeded-room-captures-name.md). So only a refusal is safe, and no fix exists for that ID. Every room now also has a `path_id`, which always works.
`seeded_room_does_not_capture_the_name_of_a_private_room` tests both.

**Only members read a private room, and a service token reads every room.** Requiring membership of the token would protect nothing, since it is also promised to act for any user, and so for a member.
The token is its server's own credential: it is in a file that only the server's user can read, who can also read the database with the clear text. Both statements hold if it counts as the server,
which the guarantees now say. A server has none by default.

**Every command works on every room, and two work on one kind.** The same documents promised status 400 for an invitation to an open room, so no behaviour meets both. Answering 200 would claim an
invitation that nobody receives. Following only urgent messages was promised only for seeded rooms: a request between servers names such a subset by the room's index in the roster, which other rooms lack.
The general sentence was wrong, and names the two now.

**A withdrawal erases a message in every camp for good, and some copies stay.** Both hold. Every server of the room overwrites the text, shows it no more, and erases it again after a restore.
A relay or a server that has left is no camp of the room. A text in a link's queue is followed by its withdrawal. Exports, clients and backups are out of a server's reach. `replaced-*` and `damaged-*`
are the operator's only copies of what a restore or a repair could not read, so a server never opens them, and deleting them could lose confirmed messages. The guide now links to that list.
