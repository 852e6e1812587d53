-- The transport's tables. A `log` is (origin << 32 | incarnation).

-- The protocol's own state. Keys and values are opaque.
CREATE TABLE state (
    key BLOB PRIMARY KEY,
    value BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- Every stored message, in order of arrival, including those that this server only relays.
CREATE TABLE messages (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    room INTEGER NOT NULL,
    kind INTEGER NOT NULL, -- 0 text, 1 directory, 2 roster, 3 lineage
    is_urgent INTEGER NOT NULL,
    user TEXT NOT NULL,
    sent_minute INTEGER NOT NULL,
    text_model INTEGER NOT NULL,
    bit_count INTEGER NOT NULL,
    payload BLOB NOT NULL,
    checksum INTEGER NOT NULL, -- CRC-32 of the columns above, except id
    timeline_position INTEGER -- NULL until the message is shown
) STRICT;
CREATE UNIQUE INDEX messages_by_log ON messages (log, sequence);
CREATE INDEX roster_messages ON messages (payload) WHERE kind = 2;

-- What clients read, in the order shown. A row is a message or a gap.
CREATE TABLE timeline (
    position INTEGER PRIMARY KEY AUTOINCREMENT,
    room INTEGER NOT NULL, -- -1 for a gap, whose rooms are unknown
    shown_at_ms INTEGER NOT NULL,
    message INTEGER, -- messages.id
    delivery INTEGER, -- 0 in order, 1 recovered, 2 history
    gap_log INTEGER,
    gap_start INTEGER,
    gap_end INTEGER
) STRICT;
-- Each entry ends with the row's position, so the index also orders a room's rows.
CREATE INDEX timeline_by_room ON timeline (room);

-- One row for each process that appended to the timeline. A cursor carries the random tag of the process that wrote
-- its position, so it no longer matches once a restored or empty disk has assigned that position again.
CREATE TABLE timeline_epochs (
    first_position INTEGER PRIMARY KEY,
    tag INTEGER NOT NULL
) STRICT;

-- Every message up to last_message had been stored when the server's total running time was running_s.
CREATE TABLE age_checkpoints (
    running_s INTEGER PRIMARY KEY,
    last_message INTEGER NOT NULL -- messages.id
) STRICT;
