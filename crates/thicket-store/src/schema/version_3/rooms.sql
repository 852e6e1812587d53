-- The rooms, their members and their keys, as the protocol's directory stores them. Keys and values are opaque.
CREATE TABLE directory (
    key BLOB PRIMARY KEY,
    value BLOB NOT NULL
) STRICT, WITHOUT ROWID;
DROP TABLE fetched_origins;

-- A membership of a private room belongs to one account, not to its name. The ID is random, or 0 before schema version 3.
ALTER TABLE users ADD COLUMN account_id INTEGER NOT NULL DEFAULT 0;

-- What an operator's commands have asked of the directory, until the server has done it.
CREATE TABLE room_requests (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    action TEXT NOT NULL,
    user TEXT NOT NULL,
    room INTEGER
) STRICT;
CREATE TRIGGER room_request_added AFTER INSERT ON room_requests BEGIN
    UPDATE access_version SET version = version + 1;
END;
CREATE TRIGGER room_request_deleted AFTER DELETE ON room_requests BEGIN
    UPDATE access_version SET version = version + 1;
END;
