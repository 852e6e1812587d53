//! The chunks of files. [`Storage`](thicket_core::Storage) describes the functions that it has too.

use std::collections::BTreeMap;

use rusqlite::{Connection, Result, params};
use thicket_core::{CHUNK_OVERHEAD_BYTES, FileId, MessageId, ServerId, StoredChunk};

use crate::rows::encode_log;
use crate::table_copy::TableCopy;
use crate::timeline::GAP_ROOM;

const FILE_CONDITION: &str = "log = ? AND sequence = ? AND file_bytes = ? AND hash = ?";

fn encode_file(file: FileId) -> (i64, u32, u32, [u8; 12]) {
    (encode_log(file.message.log), file.message.sequence, file.byte_count, file.hash)
}

pub(crate) fn put_chunk(connection: &Connection, file: FileId, chunk: &StoredChunk) -> Result<()> {
    let sql = "WITH newest AS (SELECT coalesce(max(id), 0) AS id FROM messages)
               INSERT INTO file_chunks
               SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7, iif(?7 NOT NULL, json_object(CAST(?7 AS TEXT), id), NULL), id, ?8
               FROM newest WHERE true
               ON CONFLICT DO UPDATE SET is_cached = ?6, holder = ?7, last_message = excluded.last_message, bytes = ?8,
                   holders = json_patch(coalesce(holders, '{}'), excluded.holders)";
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

/// Counts the files of this server's users that have fewer than `min_holder_count` holders. A holder is disregarded if it fails
/// `is_available`, or has reported a lost disk since it fetched the file.
pub fn count_unfetched_files(
    connection: &Connection,
    min_holder_count: usize,
    is_available: impl Fn(ServerId) -> bool,
) -> Result<u32> {
    let mut statement = connection.prepare_cached(
        "WITH losses AS MATERIALIZED (
             SELECT log >> 32 AS server, max(id) AS row_id FROM timeline CROSS JOIN messages ON id = message
             WHERE timeline.room = ? GROUP BY server)
         SELECT file_chunks.rowid, CAST(key AS INTEGER), value >= coalesce(row_id, 0)
         FROM file_chunks INDEXED BY own_files CROSS JOIN json_each(holders)
             LEFT JOIN losses ON server = CAST(key AS INTEGER)
         WHERE holders NOT NULL",
    )?;
    let mut holder_counts = BTreeMap::<i64, usize>::new();
    for row in statement.query_map([GAP_ROOM.0 as i64], |row| row.try_into())? {
        let (file_row, holder, has_kept_disk): (_, _, bool) = row?;
        *holder_counts.entry(file_row).or_default() += usize::from(has_kept_disk && is_available(ServerId(holder)));
    }
    Ok(holder_counts.values().filter(|&&holder_count| holder_count < min_holder_count).count() as u32)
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
    // The values of `holders` are row IDs of `replaced`, which cannot be compared with those of later disk losses in `restored`.
    let sql = "UPDATE file_chunks SET holder = log >> 32, holders = json_object(CAST(log >> 32 AS TEXT), 0)
               WHERE holders NOT NULL";
    restored.execute(sql, [])?;
    let sql = "DELETE FROM file_chunks WHERE (log, sequence) IN (SELECT log, sequence FROM messages WHERE kind = 10)";
    restored.execute(sql, []).map(drop)
}
