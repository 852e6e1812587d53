-- The users whom other servers have listed on request. Any row may be outdated.
CREATE TABLE remote_users (
    server INTEGER NOT NULL,
    name TEXT NOT NULL,
    display_name TEXT,
    PRIMARY KEY (server, name)
) STRICT, WITHOUT ROWID;
