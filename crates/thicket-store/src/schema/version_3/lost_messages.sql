-- The messages that a repair could not read, until they have been fetched again.
CREATE TABLE lost_messages (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    position INTEGER, -- the message's timeline row, which is a gap meanwhile; NULL if it was not shown
    is_reported INTEGER NOT NULL DEFAULT 0, -- whether the protocol has been told
    PRIMARY KEY (log, sequence)
) STRICT, WITHOUT ROWID;
