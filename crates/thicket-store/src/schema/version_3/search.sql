-- The search index. Block N has the folded text of the timeline positions 256 N to 256 N + 255. It is derived from
-- `decoded_bodies`, and deleted in the transaction that changes any of its sources, so it never outlives a text.
CREATE TABLE search_blocks (
    block INTEGER PRIMARY KEY,
    has_undecoded INTEGER NOT NULL, -- whether it omits a message that had no decoded body
    first_minute INTEGER NOT NULL, -- the range of messages.sent_minute
    last_minute INTEGER NOT NULL,
    entries BLOB NOT NULL,
    text BLOB NOT NULL
) STRICT;
CREATE INDEX search_block_states ON search_blocks (block, has_undecoded);

CREATE TRIGGER indexed_body_added AFTER INSERT ON decoded_bodies BEGIN
    DELETE FROM search_blocks WHERE block = new.position >> 8;
END;
CREATE TRIGGER indexed_body_deleted AFTER DELETE ON decoded_bodies BEGIN
    DELETE FROM search_blocks WHERE block = old.position >> 8;
END;
CREATE TRIGGER indexed_row_changed AFTER UPDATE ON timeline BEGIN
    DELETE FROM search_blocks WHERE block = old.position >> 8;
END;
CREATE TRIGGER indexed_row_deleted AFTER DELETE ON timeline BEGIN
    DELETE FROM search_blocks WHERE block = old.position >> 8;
END;
