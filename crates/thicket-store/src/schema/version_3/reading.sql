-- A timeline row with delivery 3 is the preview of a held message. Showing the message deletes that row, and records
-- its position in the new one.
ALTER TABLE timeline ADD COLUMN preview_position INTEGER;
CREATE UNIQUE INDEX timeline_previews ON timeline (message) WHERE delivery = 3;
CREATE TRIGGER previewed_message_deleted AFTER DELETE ON messages WHEN old.timeline_position ISNULL BEGIN
    DELETE FROM timeline WHERE delivery = 3 AND message = old.id;
END;

ALTER TABLE timeline ADD COLUMN is_urgent INTEGER NOT NULL DEFAULT 0;
UPDATE timeline SET is_urgent = 1 WHERE position IN (SELECT timeline_position FROM messages WHERE is_urgent);
CREATE INDEX urgent_timeline_by_room ON timeline (room) WHERE is_urgent;

-- The user has read the room's messages at the positions start_position <= position < end_position.
CREATE TABLE read_ranges (
    user TEXT NOT NULL,
    room INTEGER NOT NULL,
    start_position INTEGER NOT NULL,
    end_position INTEGER NOT NULL,
    PRIMARY KEY (user, room, start_position)
) STRICT, WITHOUT ROWID;
INSERT INTO read_ranges SELECT user, room, 0, position + 1 FROM read_positions;
DROP TABLE read_positions;

-- The answers to the delivery queries for a sent message. Each set is a list of big-endian 16-bit server IDs.
CREATE TABLE delivery_answers (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    stored BLOB NOT NULL,
    missing BLOB NOT NULL,
    updated_at_ms INTEGER NOT NULL,
    PRIMARY KEY (log, sequence)
) STRICT, WITHOUT ROWID;
CREATE TRIGGER sent_message_deleted AFTER DELETE ON sent_messages BEGIN
    DELETE FROM delivery_answers WHERE log = old.log AND sequence = old.sequence;
END;

-- Random, so that the Matrix event for a second join differs from that for the first.
ALTER TABLE room_members ADD COLUMN revision INTEGER NOT NULL DEFAULT 0;
