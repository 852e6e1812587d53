-- A file's message (30) has text too: its caption. The view leaves those out, since a lost disk takes their files with it, and a
-- retry has to store the file again.
DROP VIEW derived_texts_without_key;
CREATE VIEW derived_texts_without_key AS SELECT log, sequence, user, room, iif(kind = 10, -1, bit_count) FROM messages
WHERE log BETWEEN (SELECT server << 32 FROM owner) AND (SELECT (server + 1 << 32) - 1 FROM owner) AND kind IN (0, 6, 7, 10)
    AND NOT EXISTS (SELECT 1 FROM sent_messages WHERE log = messages.log AND sequence = messages.sequence);
ALTER TABLE messages DROP COLUMN has_text;
ALTER TABLE messages ADD COLUMN has_text INTEGER GENERATED ALWAYS AS (kind IN (0, 6, 7, 30)) VIRTUAL;

-- The bytes of files as they cross the links, in order of arrival. A whole file is one row. A relay may lack the message.
CREATE TABLE file_chunks (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    file_bytes INTEGER NOT NULL,
    hash BLOB NOT NULL,
    start INTEGER NOT NULL,
    is_cached INTEGER NOT NULL,
    holder INTEGER, -- for a file of this server's user: the last neighbour that has fetched it, or else this server
    holders TEXT, -- a JSON object that maps each value that holder has had to the highest messages.id at the time
    last_message INTEGER NOT NULL, -- the highest messages.id at the time, which gives the row's age
    bytes BLOB NOT NULL
) STRICT;
CREATE UNIQUE INDEX file_chunks_by_file ON file_chunks (log, sequence, file_bytes, hash, start);
CREATE INDEX cached_file_chunks ON file_chunks (last_message, length(bytes)) WHERE is_cached;
CREATE INDEX own_files ON file_chunks (holders) WHERE holders NOT NULL;
