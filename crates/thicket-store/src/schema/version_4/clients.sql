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

-- This server's own texts that have come back from other servers without their idempotency keys, or whose keys a repair has lost.
CREATE TABLE texts_without_key (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    user TEXT NOT NULL,
    room INTEGER NOT NULL,
    bit_count INTEGER NOT NULL, -- -1 once the text is withdrawn
    has_valid_token INTEGER NOT NULL, -- whether the token of its send may have outlasted the key
    PRIMARY KEY (log, sequence)
) STRICT, WITHOUT ROWID;
CREATE INDEX texts_without_key_by_author ON texts_without_key (user, room, bit_count);
CREATE VIEW derived_texts_without_key AS SELECT log, sequence, user, room, iif(has_text, bit_count, -1) FROM messages
WHERE log BETWEEN (SELECT server << 32 FROM owner) AND (SELECT (server + 1 << 32) - 1 FROM owner) AND (has_text OR kind = 10)
    AND NOT EXISTS (SELECT 1 FROM sent_messages WHERE log = messages.log AND sequence = messages.sequence);
INSERT INTO texts_without_key SELECT *, FALSE FROM derived_texts_without_key;
CREATE TRIGGER own_text_stored AFTER INSERT ON messages WHEN new.log >> 32 = (SELECT server FROM owner) BEGIN
    REPLACE INTO texts_without_key SELECT *, FALSE FROM derived_texts_without_key
    WHERE log = new.log AND sequence = new.sequence;
END;
-- The text is decrypted or withdrawn.
CREATE TRIGGER own_text_changed AFTER UPDATE OF payload ON messages WHEN new.log >> 32 = (SELECT server FROM owner) BEGIN
    REPLACE INTO texts_without_key
    SELECT *, EXISTS (SELECT 1 FROM texts_without_key WHERE log = new.log AND sequence = new.sequence AND has_valid_token)
    FROM derived_texts_without_key WHERE log = new.log AND sequence = new.sequence;
END;
CREATE TRIGGER own_text_deleted AFTER DELETE ON messages BEGIN
    DELETE FROM texts_without_key WHERE log = old.log AND sequence = old.sequence;
END;
CREATE TRIGGER key_stored AFTER INSERT ON sent_messages BEGIN
    DELETE FROM texts_without_key WHERE log = new.log AND sequence = new.sequence;
END;

-- The highest rank that `room` had when this server learned that `log` follows a disk loss. See `loss_ranks.rs`.
CREATE TABLE loss_ranks (
    room INTEGER NOT NULL,
    log INTEGER NOT NULL,
    rank INTEGER NOT NULL,
    PRIMARY KEY (room, log)
) STRICT, WITHOUT ROWID;

-- Corrections and withdrawals, for `list_last_revisions`.
CREATE INDEX revisions_by_position ON messages (timeline_position) WHERE kind IN (7, 9);
