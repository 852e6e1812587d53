-- For each other table, the XOR of the hashes of its rows, and how many rows were ever written or deleted.
CREATE TABLE table_digests (
    name TEXT PRIMARY KEY,
    digest BLOB NOT NULL,
    change_count INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- Tells this database and its copies from others, for the file that records its change count.
ALTER TABLE recovery ADD COLUMN database_tag INTEGER NOT NULL DEFAULT 0;
UPDATE recovery SET database_tag = random();
