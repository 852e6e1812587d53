-- Text, a reply or a correction: `MessageKind::has_text`. A withdrawal changes the kind to 10, a tombstone.
ALTER TABLE messages ADD COLUMN has_text INTEGER GENERATED ALWAYS AS (kind IN (0, 6, 7)) VIRTUAL;

-- The corrections, withdrawals, acknowledgement queries and answers that refer to a message, and the histories for
-- invitees that have a copy of it. The target may be missing.
CREATE TABLE relations (
    message INTEGER NOT NULL, -- messages.id
    kind INTEGER NOT NULL, -- messages.kind before any withdrawal
    room INTEGER NOT NULL,
    target_log INTEGER NOT NULL,
    target_sequence INTEGER NOT NULL
) STRICT;
CREATE UNIQUE INDEX relations_by_message ON relations (message, target_log, target_sequence);
CREATE INDEX relations_by_target ON relations (target_log, target_sequence);

-- The acknowledgements that this server has sent, received or been told of, in order of arrival.
CREATE TABLE acknowledgements (
    id INTEGER PRIMARY KEY,
    target_log INTEGER NOT NULL,
    target_sequence INTEGER NOT NULL,
    room INTEGER NOT NULL,
    server INTEGER NOT NULL,
    user TEXT NOT NULL,
    sent_minute INTEGER NOT NULL,
    carrier INTEGER NOT NULL, -- messages.id of the first message that had the acknowledgement
    state INTEGER NOT NULL -- 0 pending, 1 delegated, 2 forwarded, 3 confirmed
) STRICT;
CREATE UNIQUE INDEX acknowledgements_by_target ON acknowledgements (target_log, target_sequence, room, server, user);
CREATE INDEX acknowledgements_by_carrier ON acknowledgements (carrier);
CREATE INDEX pending_acknowledgements ON acknowledgements (state) WHERE state = 0 OR state = 1;

CREATE TRIGGER related_message_deleted AFTER DELETE ON messages WHEN old.kind > 0 BEGIN
    DELETE FROM relations WHERE message = old.id;
    DELETE FROM acknowledgements WHERE carrier = old.id;
END;
