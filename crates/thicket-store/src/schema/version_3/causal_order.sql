-- A logical clock for each room. With the origin as a tie-break, it is larger than that of every message that the origin
-- had shown in the room when it saved this one. Messages from before schema version 3 have 0.
ALTER TABLE messages ADD COLUMN room_clock INTEGER NOT NULL DEFAULT 0;
-- A room's history is sorted by (rank, position), so the rows from before schema version 3 keep their order of arrival.
ALTER TABLE timeline ADD COLUMN rank INTEGER NOT NULL DEFAULT 0;
CREATE INDEX timeline_by_rank ON timeline (room, rank);
