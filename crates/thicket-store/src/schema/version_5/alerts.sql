-- A device's topic is part of its token's row, so whatever revokes a token revokes the topic. All are NULL without a topic.
ALTER TABLE tokens ADD COLUMN topic_id INTEGER; -- random
ALTER TABLE tokens ADD COLUMN topic_hash BLOB; -- SHA-256 of the topic's name
ALTER TABLE tokens ADD COLUMN topic_language TEXT;
ALTER TABLE tokens ADD COLUMN topic_base_url TEXT;
CREATE UNIQUE INDEX tokens_by_topic ON tokens (topic_hash) WHERE topic_hash NOT NULL;

-- A restore keeps the tokens of the replaced database, but these values belong to the backup's timeline.
CREATE TABLE topic_progress (
    topic_id INTEGER PRIMARY KEY,
    start_position INTEGER NOT NULL DEFAULT 0, -- the end of the timeline when the topic was created
    sent_alert_id INTEGER NOT NULL DEFAULT 0 -- the last alert that was written to a stream
) STRICT;

-- An alert has no text. It is built from its message each time that it is sent.
CREATE TABLE alerts (
    id INTEGER PRIMARY KEY AUTOINCREMENT, -- at least created_at_ms, so that a restored database reuses none
    topic_id INTEGER NOT NULL,
    kind INTEGER NOT NULL, -- 0 test, 1 urgent, 2 direct message, 3 mention, 4 reminder of a form, 5 withdrawn correction
    log INTEGER, -- NULL for a test
    sequence INTEGER,
    created_at_ms INTEGER NOT NULL,
    UNIQUE (topic_id, log, sequence)
) STRICT;
CREATE INDEX alerts_by_topic ON alerts (topic_id);

-- The timeline position up to which each reader has examined the rows.
CREATE TABLE alert_cursors (reader TEXT PRIMARY KEY, position INTEGER NOT NULL) STRICT, WITHOUT ROWID;

-- The last recovery from a lost or old disk. The messages up to end_position that were sent before start_minute are its refill.
-- It has at most one row.
CREATE TABLE refill (
    id INTEGER PRIMARY KEY,
    start_minute INTEGER NOT NULL,
    end_position INTEGER, -- NULL until the server has caught up
    unreached_servers BLOB -- the 16-bit IDs of the servers that it has not caught up with since, or NULL for all
) STRICT;
-- The messages that a database had shown or previewed when a restore replaced it. They belong to a refill whatever their minute.
CREATE TABLE shown_ranges (
    log INTEGER NOT NULL,
    start_sequence INTEGER NOT NULL,
    end_sequence INTEGER NOT NULL,
    PRIMARY KEY (log, start_sequence)
) STRICT, WITHOUT ROWID;
CREATE TRIGGER recovery_begun AFTER UPDATE OF expects_rollback ON recovery WHEN new.expects_rollback BEGIN
    DELETE FROM refill;
    INSERT INTO refill VALUES (0, unixepoch() / 60, NULL, NULL);
END;
