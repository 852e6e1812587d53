-- 1 from the transaction that reveals lost commits until the server has announced its disk loss.
ALTER TABLE recovery ADD COLUMN needs_loss_notice INTEGER NOT NULL DEFAULT 0;
-- 1 from that announcement until the server has caught up, so that one loss has one notice.
ALTER TABLE recovery ADD COLUMN has_sent_loss_notice INTEGER NOT NULL DEFAULT 0;
-- 1 from an unexpected rollback until the server has warned its operator.
ALTER TABLE recovery ADD COLUMN has_unreported_rollback INTEGER NOT NULL DEFAULT 0;
-- 1 if `expects_rollback` applies only to `expected_logs`.
ALTER TABLE recovery ADD COLUMN knows_lost_logs INTEGER NOT NULL DEFAULT 0;
-- 1 while the unused space of the file may have copies of rows, which no deletion would overwrite.
ALTER TABLE recovery ADD COLUMN needs_rewrite INTEGER NOT NULL DEFAULT 1;

-- This server's logs in a database whose accounts a restore has kept. Their return reveals no lost change of an account.
CREATE TABLE expected_logs (
    log INTEGER PRIMARY KEY,
    -- If that database wrote the log, its length there. A further message shows that the database was an old image.
    written_end INTEGER
) STRICT;

-- The logs that this database has written since it was created, restored or rolled back. Only a later state of this very
-- database can have extended or followed one.
CREATE TABLE started_logs (log INTEGER PRIMARY KEY) STRICT;

-- The incarnation of an empty log that is drawn whenever `started_logs` is emptied, and 1 until a header has named it. It counts
-- as one of those logs, also in an image from before the next start.
ALTER TABLE recovery ADD COLUMN marker_log INTEGER;
ALTER TABLE recovery ADD COLUMN needs_marker INTEGER NOT NULL DEFAULT 0;

-- A random tag for each access version. A database is a later state of another one if it has that one's last tag. The
-- first row stands for all versions up to its own.
CREATE TABLE access_history (version INTEGER PRIMARY KEY, tag INTEGER NOT NULL) STRICT;
INSERT INTO access_history SELECT version, database_id FROM access_version, recovery;
ALTER TABLE recovery DROP COLUMN database_id;
CREATE TRIGGER access_version_changed AFTER UPDATE ON access_version BEGIN
    DELETE FROM access_history WHERE version >= new.version;
    INSERT INTO access_history VALUES (new.version, random());
END;

-- The memberships that have ended, so that a restore can end them in a backup that is not an earlier state.
CREATE TABLE ended_memberships (
    user TEXT NOT NULL,
    room INTEGER NOT NULL,
    revision INTEGER NOT NULL,
    PRIMARY KEY (user, room, revision)
) STRICT, WITHOUT ROWID;
CREATE TRIGGER membership_ended AFTER DELETE ON room_members BEGIN
    INSERT INTO ended_memberships VALUES (old.user, old.room, old.revision) ON CONFLICT DO NOTHING;
END;

-- The previous release may have decoded these messages of the first one with the wrong model.
DELETE FROM decoded_bodies WHERE position IN (
    SELECT position FROM timeline JOIN messages ON id = message WHERE kind = 0 AND room_clock = 0 AND text_model = 1
);
