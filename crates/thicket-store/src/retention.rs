//! Finds and deletes old messages.

use rusqlite::Connection;

/// Returns the size of the database without its free pages, which new rows reuse.
pub fn get_used_bytes(connection: &Connection) -> rusqlite::Result<u64> {
    let sql = "SELECT (page_count - freelist_count) * page_size
               FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
    connection.prepare_cached(sql)?.query_row([], |row| row.get::<_, i64>(0)).map(|bytes| bytes as u64)
}
