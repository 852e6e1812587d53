ALTER TABLE users ADD COLUMN display_name TEXT;

-- What a person recognizes a device by. Each is NULL if it is unknown, as for the tokens from before schema version 3.
ALTER TABLE tokens ADD COLUMN device_name TEXT;
ALTER TABLE tokens ADD COLUMN created_at_ms INTEGER;
ALTER TABLE tokens ADD COLUMN last_used_at_ms INTEGER;

-- When this server last had news of each other one, by its own clock.
CREATE TABLE heard_servers (server INTEGER PRIMARY KEY, heard_at_ms INTEGER NOT NULL) STRICT;
