-- A logical clock for each room: larger than that of every message that the origin had shown in the room when it saved
-- this one. Messages from before schema version 3 have 0, and so keep their order of arrival.
ALTER TABLE messages ADD COLUMN room_clock INTEGER NOT NULL DEFAULT 0;
ALTER TABLE timeline ADD COLUMN room_clock INTEGER NOT NULL DEFAULT 0;
