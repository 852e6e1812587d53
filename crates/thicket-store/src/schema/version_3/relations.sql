-- The message that a reply, a correction or a withdrawal refers to. The target may be missing.
CREATE TABLE relations (
    message INTEGER PRIMARY KEY, -- messages.id
    type INTEGER NOT NULL,
    target_log INTEGER NOT NULL,
    target_sequence INTEGER NOT NULL
) STRICT;
CREATE INDEX relations_by_target ON relations (target_log, target_sequence);
CREATE TRIGGER related_message_deleted AFTER DELETE ON messages BEGIN
    DELETE FROM relations WHERE message = old.id;
END;
