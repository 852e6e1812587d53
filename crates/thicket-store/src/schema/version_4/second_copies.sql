-- A second copy of the ID of a shown message, by which a repair keeps its position after losing both its row and its index entry.
ALTER TABLE timeline ADD COLUMN message_log INTEGER;
ALTER TABLE timeline ADD COLUMN message_sequence INTEGER;
UPDATE timeline SET (message_log, message_sequence) = (log, sequence) FROM messages WHERE timeline_position = position;

-- 1 from a repair or a restore that has lost idempotency keys together with their messages, until every token is revoked.
ALTER TABLE recovery ADD COLUMN has_lost_keys INTEGER NOT NULL DEFAULT 0;
CREATE TRIGGER text_without_key_added AFTER INSERT ON texts_without_key WHEN (SELECT has_lost_keys FROM recovery) BEGIN
    UPDATE texts_without_key SET has_valid_token = TRUE WHERE log = new.log AND sequence = new.sequence;
END;
