-- `messages.kind` may hold a kind that this release relays and cannot show. Retention deletes the kinds for which
-- `MessageKind::expires` holds.
ALTER TABLE messages ADD COLUMN is_expiring INTEGER GENERATED ALWAYS AS (kind = 0 OR kind BETWEEN 4 AND 131) VIRTUAL;
