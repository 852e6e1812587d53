-- What the database knows about its own past.
CREATE TABLE recovery (
    id INTEGER PRIMARY KEY CHECK (id = 0),
    -- Random at the creation, or 0 before schema version 3. A database shares it with its backups.
    database_id INTEGER NOT NULL,
    -- 1 from a creation, restore or repair until the server has caught up. Other servers then know a later state of
    -- this one, and that is no reason to revoke tokens.
    expects_rollback INTEGER NOT NULL
) STRICT;
INSERT INTO recovery VALUES (0, 0, 0);

-- A restore compares access versions to tell which of two copies has the later accounts.
CREATE TRIGGER user_changed AFTER UPDATE ON users BEGIN UPDATE access_version SET version = version + 1; END;

-- The roster updates of a replaced database. They apply at once, so that a retired server is never accepted again.
CREATE TABLE restored_roster_updates (payload BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The directories that keep a replaced or damaged database, each with the running time at which it was first seen.
CREATE TABLE archives (name TEXT PRIMARY KEY, running_s INTEGER NOT NULL) STRICT, WITHOUT ROWID;
