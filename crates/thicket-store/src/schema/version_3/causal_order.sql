-- A logical clock for each room. With the origin and the sequence number it forms a rank, which sorts the message
-- after all that the origin had shown in the room. Messages from before schema version 3 have 0.
ALTER TABLE messages ADD COLUMN room_clock INTEGER NOT NULL DEFAULT 0;
-- A room's history is sorted by (rank, position), so the rows from before schema version 3 keep their order of arrival.
ALTER TABLE timeline ADD COLUMN rank INTEGER NOT NULL DEFAULT 0;
CREATE INDEX timeline_by_rank ON timeline (room, rank);

-- The highest rank of a room whose last rows retention has deleted. Other servers may keep those rows for longer.
CREATE TABLE deleted_ranks (room INTEGER PRIMARY KEY, rank INTEGER NOT NULL) STRICT;
CREATE TRIGGER last_rank_deleted AFTER DELETE ON timeline
WHEN old.rank > 0 AND NOT EXISTS (SELECT 1 FROM timeline WHERE room = old.room AND rank >= old.rank) BEGIN
    INSERT INTO deleted_ranks VALUES (old.room, old.rank) ON CONFLICT DO UPDATE SET rank = max(rank, old.rank);
END;
