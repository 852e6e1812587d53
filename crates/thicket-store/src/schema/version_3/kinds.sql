-- `messages.kind` may hold a kind that this release relays and cannot show. Retention deletes every kind except room
-- changes, roster updates and lineage records.
ALTER TABLE messages ADD COLUMN is_expiring INTEGER GENERATED ALWAYS AS (kind NOT IN (1, 2, 3)) VIRTUAL;
