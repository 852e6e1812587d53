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

-- The rank that the row at `position` had until an older message of its origin arrived at `cause_position`. A client that
-- was paging through the history at that time would otherwise miss the row, or get it twice.
CREATE TABLE replaced_ranks (
    position INTEGER NOT NULL,
    cause_position INTEGER NOT NULL,
    room INTEGER NOT NULL,
    rank INTEGER NOT NULL,
    PRIMARY KEY (position, cause_position)
) STRICT, WITHOUT ROWID;
CREATE INDEX replaced_ranks_by_cause ON replaced_ranks (room, cause_position, rank);
CREATE TRIGGER raised_row_deleted AFTER DELETE ON timeline BEGIN
    DELETE FROM replaced_ranks WHERE position = old.position;
END;
