-- 1 if this database has recorded every own log that it did not write: it was neither restored nor repaired. An earlier
-- release has left no role waiting for the operator, so only a recovery that is in progress counts against an upgraded one.
ALTER TABLE recovery ADD COLUMN has_whole_lineage INTEGER NOT NULL DEFAULT 0;
UPDATE recovery SET has_whole_lineage = NOT expects_rollback;

-- Each own log that another server has shown to be longer than this database knew, with itself and with each log that it names.
CREATE TABLE revealed_logs (
    log INTEGER NOT NULL,
    predecessor INTEGER NOT NULL,
    PRIMARY KEY (predecessor, log)
) STRICT, WITHOUT ROWID;

-- The last request of a new account that the server had when it began `log`.
CREATE TABLE seen_accounts (log INTEGER PRIMARY KEY, last_request INTEGER NOT NULL) STRICT;
