-- The server that this database belongs to. It has no row until a server or a command claims the database.
CREATE TABLE owner (
    id INTEGER PRIMARY KEY CHECK (id = 0),
    server INTEGER NOT NULL,
    name TEXT NOT NULL,
    coalition_key BLOB
) STRICT;
