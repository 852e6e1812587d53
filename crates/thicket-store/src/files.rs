//! The chunks of files. [`Storage`](thicket_core::Storage) describes the functions that it has too.

use rusqlite::{Connection, Result, Row, params};
use thicket_core::{CHUNK_OVERHEAD_BYTES, FileId, MessageId, ServerId, StoredChunk};

use crate::rows::encode_log;
use crate::table_copy::TableCopy;
use crate::timeline::GAP_ROOM;

const FILE_CONDITION: &str = "log = ? AND sequence = ? AND file_bytes = ? AND hash = ?";

fn encode_file(file: FileId) -> (i64, u32, u32, [u8; 12]) {
    (encode_log(file.message.log), file.message.sequence, file.byte_count, file.hash)
}

pub(crate) fn put_chunk(connection: &Connection, file: FileId, chunk: &StoredChunk) -> Result<()> {
    let sql = "REPLACE INTO file_chunks VALUES (?, ?, ?, ?, ?, ?, ?, (SELECT coalesce(max(id), 0) FROM messages), ?)";
    let (log, sequence, file_bytes, hash) = encode_file(file);
    let parameters = params![
        log,
        sequence,
        file_bytes,
        hash,
        chunk.offset,
        chunk.is_cached,
        chunk.holder.map(|server| server.0),
        chunk.bytes
    ];
    connection.prepare_cached(sql)?.execute(parameters).map(drop)
}

pub(crate) fn read_chunks(connection: &Connection, file: FileId) -> Result<Vec<StoredChunk>> {
    let sql = format!("SELECT start, bytes, is_cached, holder FROM file_chunks WHERE {FILE_CONDITION} ORDER BY start");
    let mut statement = connection.prepare_cached(&sql)?;
    let rows = statement.query_map(encode_file(file), |row| {
        Ok(StoredChunk {
            offset: row.get(0)?,
            bytes: row.get(1)?,
            is_cached: row.get(2)?,
            holder: row.get::<_, Option<u16>>(3)?.map(ServerId),
        })
    })?;
    rows.collect()
}

pub(crate) fn delete_file(connection: &Connection, file: FileId) -> Result<()> {
    let sql = format!("DELETE FROM file_chunks WHERE {FILE_CONDITION}");
    connection.prepare_cached(&sql)?.execute(encode_file(file)).map(drop)
}

/// Returns the number of deleted chunks.
pub(crate) fn delete_message_files(connection: &Connection, id: MessageId, is_cache_only: bool) -> Result<usize> {
    let sql = "DELETE FROM file_chunks WHERE log = ? AND sequence = ? AND is_cached >= ?";
    connection.prepare_cached(sql)?.execute((encode_log(id.log), id.sequence, is_cache_only))
}

pub(crate) fn trim_cache(connection: &Connection, max_bytes: u64) -> Result<()> {
    let rows = "file_chunks INDEXED BY cached_file_chunks WHERE is_cached";
    let sql = format!("SELECT coalesce(sum(length(bytes) + {CHUNK_OVERHEAD_BYTES}), 0) FROM {rows}");
    let mut excess_bytes =
        connection.prepare_cached(&sql)?.query_row([], |row| row.get::<_, i64>(0))? - max_bytes as i64;
    let sql = format!(
        "DELETE FROM file_chunks WHERE rowid = (SELECT rowid FROM {rows} ORDER BY last_message, rowid LIMIT 1)
         RETURNING length(bytes) + {CHUNK_OVERHEAD_BYTES}"
    );
    while excess_bytes > 0 {
        excess_bytes -= connection.prepare_cached(&sql)?.query_row([], |row| row.get::<_, i64>(0))?;
    }
    Ok(())
}

/// Counts the files of this server's users of which no other copy is known: their holder fails `is_available`, or has reported a
/// lost disk since it fetched them.
pub fn count_unfetched_files(connection: &Connection, is_available: impl Fn(ServerId) -> bool) -> Result<u32> {
    let mut statement = connection.prepare_cached(
        "WITH losses AS MATERIALIZED (
             SELECT log >> 32 AS server, max(id) AS row_id FROM timeline CROSS JOIN messages ON id = message
             WHERE timeline.room = ? GROUP BY server)
         SELECT holder, count(*), count(*) FILTER (WHERE last_message < row_id)
         FROM file_chunks INDEXED BY own_files LEFT JOIN losses ON server = holder WHERE holder NOT NULL GROUP BY holder",
    )?;
    let count_files = |row: &Row<'_>| {
        let (holder, file_count, lost_count): (_, u32, _) = row.try_into()?;
        Ok(if is_available(ServerId(holder)) { lost_count } else { file_count })
    };
    statement.query_map([GAP_ROOM.0 as i64], count_files)?.sum()
}

/// Deletes the chunks without a message that are as old as the row `last_old_row` of `messages`. The others expire with theirs.
pub fn delete_old_chunks(connection: &Connection, last_old_row: i64) -> Result<()> {
    let sql = "DELETE FROM file_chunks WHERE rowid IN (
                   SELECT rowid FROM file_chunks AS chunks INDEXED BY file_chunks_by_file
                   WHERE NOT EXISTS (SELECT 1 FROM messages WHERE log = chunks.log AND sequence = chunks.sequence))
               AND last_message <= ?1 AND ?1 > 0";
    connection.prepare_cached(sql)?.execute([last_old_row]).map(drop)
}

/// Copies the files outside the cache of the database that a restore replaces. It may have their only copy.
pub(crate) fn copy_kept_files(replaced: &Connection, restored: &Connection) -> Result<()> {
    // The rows before any damage are kept.
    let progress = TableCopy::new(replaced, restored, "file_chunks")?.copy_rows("WHERE NOT is_cached", [])?;
    progress.source_error.filter(crate::error::is_system_error).map_or(Ok(()), Err)?;
    let sql = "DELETE FROM file_chunks WHERE (log, sequence) IN (SELECT log, sequence FROM messages WHERE kind = 10)";
    restored.execute(sql, []).map(drop)
}
