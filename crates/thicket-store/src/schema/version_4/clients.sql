-- Reading a preview counts as reading its message, so the message's row inherits that when it replaces the preview's.
-- Afterwards a range may cover the preview's position without a user having seen it. Only its sender gets the preview of
-- a message that is not urgent.
CREATE TRIGGER urgent_preview_replaced AFTER INSERT ON timeline WHEN new.preview_position NOT NULL AND new.is_urgent BEGIN
    INSERT OR IGNORE INTO read_ranges SELECT user, room, new.position, new.position + 1 FROM read_ranges
    WHERE room = new.room AND start_position <= new.preview_position AND new.preview_position < end_position;
END;
INSERT INTO read_ranges SELECT user, room, position, position + 1 FROM timeline JOIN read_ranges AS earlier USING (room)
WHERE is_urgent AND start_position <= preview_position AND preview_position < end_position AND NOT EXISTS (
    SELECT 1 FROM read_ranges
    WHERE user = earlier.user AND room = earlier.room AND start_position <= position AND position < end_position
);

-- The further idempotency keys of a message that `sent_messages` does not have, as from a repeated acknowledgement.
CREATE TABLE repeated_keys (
    user TEXT NOT NULL,
    key_scope TEXT NOT NULL,
    idempotency_key TEXT NOT NULL,
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    request_hash INTEGER NOT NULL,
    PRIMARY KEY (user, key_scope, idempotency_key)
) STRICT, WITHOUT ROWID;
CREATE INDEX repeated_keys_by_message ON repeated_keys (log, sequence);
CREATE TRIGGER repeated_message_deleted AFTER DELETE ON messages BEGIN
    DELETE FROM repeated_keys WHERE log = old.log AND sequence = old.sequence;
END;

-- Changes whenever retention deletes rows, so that the server drops its copies in memory. It has at most one row.
CREATE TABLE timeline_deletions (id INTEGER PRIMARY KEY, count INTEGER NOT NULL) STRICT;
CREATE TRIGGER shown_row_deleted AFTER DELETE ON timeline WHEN old.delivery IS NOT 3 BEGIN
    INSERT INTO timeline_deletions VALUES (0, 1) ON CONFLICT DO UPDATE SET count = count + 1;
END;

-- The search index now has previews, and folds more digits and letters.
DELETE FROM search_blocks;
