-- Answers (28), reminders (29) and definitions (154). The first five bytes of the former two are a version and a period. An answer
-- has a user only once it is decrypted. No table is derived from these rows, so retention, restores and repairs need no more rules.
CREATE INDEX form_messages ON messages (kind, substr(payload, 1, 5), log, timeline_position)
WHERE kind IN (28, 29, 154) AND user != '';
