-- The other servers' messages that the database which a restore has replaced had, and its backup lacked, in order of arrival. The
-- protocol takes them from here as if they had just arrived. The columns are those of `messages`.
CREATE TABLE restored_messages (
    id INTEGER PRIMARY KEY,
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    room INTEGER NOT NULL,
    kind INTEGER NOT NULL,
    is_urgent INTEGER NOT NULL,
    user TEXT NOT NULL,
    sent_minute INTEGER NOT NULL,
    text_model INTEGER NOT NULL,
    bit_count INTEGER NOT NULL,
    payload BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    addressing BLOB,
    room_clock INTEGER NOT NULL
) STRICT;
CREATE UNIQUE INDEX restored_messages_by_log ON restored_messages (log, sequence);
