-- The tables of the client APIs: accounts, rooms and idempotency keys.

CREATE TABLE users (
    name TEXT PRIMARY KEY,
    password_hash TEXT, -- a PHC string; NULL if the user can only use tokens
    is_disabled INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

CREATE TABLE tokens (
    hash BLOB PRIMARY KEY, -- SHA-256 of the token
    user TEXT NOT NULL,
    device TEXT NOT NULL,
    UNIQUE (user, device)
) STRICT, WITHOUT ROWID;

-- The local users of configured and open rooms. The users of private rooms are in directory records.
CREATE TABLE room_members (
    user TEXT NOT NULL,
    room INTEGER NOT NULL,
    PRIMARY KEY (user, room)
) STRICT, WITHOUT ROWID;
CREATE INDEX room_members_by_room ON room_members (room);

-- Changes with the rights of any token, so that open streams notice what another process has revoked or granted.
CREATE TABLE access_version (version INTEGER NOT NULL) STRICT;
INSERT INTO access_version VALUES (0);
CREATE TRIGGER token_deleted AFTER DELETE ON tokens BEGIN UPDATE access_version SET version = version + 1; END;
CREATE TRIGGER member_added AFTER INSERT ON room_members BEGIN UPDATE access_version SET version = version + 1; END;
CREATE TRIGGER member_deleted AFTER DELETE ON room_members BEGIN UPDATE access_version SET version = version + 1; END;

CREATE TABLE read_positions (
    user TEXT NOT NULL,
    room INTEGER NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user, room)
) STRICT, WITHOUT ROWID;

-- Settings that Matrix clients keep on the server.
CREATE TABLE account_data (
    user TEXT NOT NULL,
    type TEXT NOT NULL,
    content TEXT NOT NULL,
    PRIMARY KEY (user, type)
) STRICT;

-- The messages that this server's clients sent.
CREATE TABLE sent_messages (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    user TEXT NOT NULL,
    key_scope TEXT NOT NULL,
    idempotency_key TEXT,
    request_hash INTEGER NOT NULL,
    is_forwarded INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (log, sequence)
) STRICT, WITHOUT ROWID;
CREATE UNIQUE INDEX sent_messages_by_key ON sent_messages (user, key_scope, idempotency_key)
    WHERE idempotency_key IS NOT NULL;
CREATE TRIGGER message_deleted AFTER DELETE ON messages BEGIN
    DELETE FROM sent_messages WHERE log = old.log AND sequence = old.sequence;
END;

-- A cache of decoded message bodies, by timeline position.
CREATE TABLE decoded_bodies (
    position INTEGER PRIMARY KEY,
    body TEXT NOT NULL
) STRICT;
CREATE TRIGGER timeline_row_deleted AFTER DELETE ON timeline BEGIN
    DELETE FROM decoded_bodies WHERE position = old.position;
END;

CREATE INDEX directory_messages ON messages (id) WHERE kind = 1;

-- The origins whose earlier messages in a room have been requested since this server joined it.
CREATE TABLE fetched_origins (
    room INTEGER NOT NULL,
    origin INTEGER NOT NULL,
    PRIMARY KEY (room, origin)
) STRICT, WITHOUT ROWID;
