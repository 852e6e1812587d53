-- After a repair, the messages.id from which the protocol has yet to process the stored messages again, or NULL.
ALTER TABLE recovery ADD COLUMN replay_start INTEGER;
-- 1 if that includes the messages that are not shown, since the list of those that wait for a key was lost.
ALTER TABLE recovery ADD COLUMN replays_unshown INTEGER NOT NULL DEFAULT 0;

-- A second copy of the timeline rows that cannot be derived from `messages`.
CREATE TABLE timeline_marks (
    position INTEGER PRIMARY KEY,
    room INTEGER NOT NULL,
    shown_at_ms INTEGER NOT NULL,
    message INTEGER,
    gap_log INTEGER,
    gap_start INTEGER,
    gap_end INTEGER,
    preview_position INTEGER,
    delivery INTEGER
) STRICT;
CREATE VIEW marked_timeline AS
    SELECT position, room, shown_at_ms, message, gap_log, gap_start, gap_end, preview_position, delivery FROM timeline
    WHERE gap_log NOT NULL OR delivery IN (1, 2) OR preview_position NOT NULL;
INSERT INTO timeline_marks SELECT * FROM marked_timeline;
CREATE TRIGGER marked_row_added AFTER INSERT ON timeline BEGIN
    INSERT INTO timeline_marks SELECT * FROM marked_timeline WHERE position = new.position;
END;
CREATE TRIGGER marked_row_changed AFTER UPDATE ON timeline BEGIN
    DELETE FROM timeline_marks WHERE position = old.position;
    INSERT INTO timeline_marks SELECT * FROM marked_timeline WHERE position = new.position;
END;
CREATE TRIGGER marked_row_deleted AFTER DELETE ON timeline BEGIN
    DELETE FROM timeline_marks WHERE position = old.position;
END;

CREATE TABLE log_ends (
    log INTEGER PRIMARY KEY,
    -- Retention has deleted the text below this. It is a second copy of a value in `state`.
    expired_end INTEGER NOT NULL DEFAULT 0,
    -- The timeline had passed the messages below this before a repair, so one that arrives now is out of order.
    repaired_end INTEGER NOT NULL DEFAULT 0,
    -- Of an own log, unless it is the default one. It is a second copy of a value in `state`.
    placement BLOB
) STRICT;

-- A second copy of `timeline.shown_at_ms`, minus the start of `sent_minute`, which makes it short.
ALTER TABLE messages ADD COLUMN shown_delay_ms INTEGER;
UPDATE messages SET shown_delay_ms = shown_at_ms - sent_minute * 60000 FROM timeline WHERE position = timeline_position;

-- 1 once a repair has lost rows of `room_members`, which a restore then takes from its backup.
ALTER TABLE recovery ADD COLUMN has_lost_memberships INTEGER NOT NULL DEFAULT 0;
