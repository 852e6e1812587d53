//! Measures the age of stored messages, in running time, and the size of the database.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OptionalExtension};
use thicket_core::LogId;

use crate::repair::lost_messages::record_expiry;
use crate::replacement::{DAMAGED_PREFIX, REPLACED_PREFIX, list_archive_directories};
use crate::rows::{decode_log, encode_log};

/// Advances the running time by `elapsed_s`, which is positive, and records which messages are stored by then.
pub fn record_checkpoint(connection: &Connection, elapsed_s: u32) -> rusqlite::Result<()> {
    let sql = "INSERT INTO age_checkpoints VALUES (
                   ? + (SELECT coalesce(max(running_s), 0) FROM age_checkpoints),
                   (SELECT coalesce(max(id), 0) FROM messages))";
    connection.execute(sql, [elapsed_s]).map(drop)
}

/// Returns a row ID up to which every message is at least `age_s` old, or 0.
pub fn find_last_old_row(connection: &Connection, age_s: u32) -> rusqlite::Result<i64> {
    let sql = "SELECT last_message FROM age_checkpoints
               WHERE running_s <= (SELECT max(running_s) FROM age_checkpoints) - ? ORDER BY running_s DESC LIMIT 1";
    Ok(connection.query_row(sql, [age_s], |row| row.get(0)).optional()?.unwrap_or(0))
}

/// Deletes the checkpoints that [`find_last_old_row`] no longer needs for ages up to `max_age_s`.
pub fn prune_checkpoints(connection: &Connection, max_age_s: u32) -> rusqlite::Result<()> {
    let sql = "DELETE FROM age_checkpoints WHERE running_s < (SELECT max(running_s) FROM age_checkpoints
               WHERE running_s <= (SELECT max(running_s) FROM age_checkpoints) - ?)";
    connection.execute(sql, [max_age_s]).map(drop)
}

/// Returns the directories of replaced or damaged databases that are at least `age_s` old, as all their text then is.
pub fn find_old_archives(connection: &Connection, data_directory: &Path, age_s: u32) -> rusqlite::Result<Vec<PathBuf>> {
    let mut old_paths = Vec::new();
    for path in list_archive_directories(data_directory, &[REPLACED_PREFIX, DAMAGED_PREFIX]) {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        connection.execute("INSERT OR IGNORE INTO archives SELECT ?, max(running_s) FROM age_checkpoints", [&name])?;
        let sql =
            "SELECT 1 FROM archives WHERE name = ? AND running_s <= (SELECT max(running_s) FROM age_checkpoints) - ?";
        if connection.prepare(sql)?.exists((&name, age_s))? {
            old_paths.push(path);
        }
    }
    Ok(old_paths)
}

/// The first text messages within a range of row IDs.
#[derive(Debug, Default)]
pub struct TextBatch {
    /// For each log, the sequence number after its last message in the batch.
    pub ends: BTreeMap<LogId, u32>,
    /// `None` if the batch is empty.
    pub last_row: Option<i64>,
}

pub fn find_text_batch(
    connection: &Connection,
    row_ids: RangeInclusive<i64>,
    limit: u32,
) -> rusqlite::Result<TextBatch> {
    let sql = "SELECT id, log, sequence FROM messages WHERE id BETWEEN ? AND ? AND is_expiring ORDER BY id LIMIT ?";
    let mut statement = connection.prepare(sql)?;
    let mut rows = statement.query([*row_ids.start(), *row_ids.end(), limit.into()])?;
    let mut batch = TextBatch::default();
    while let Some(row) = rows.next()? {
        let (row_id, log, sequence): (i64, i64, u32) = row.try_into()?;
        let end = batch.ends.entry(decode_log(log)).or_default();
        *end = sequence.saturating_add(1).max(*end);
        batch.last_row = Some(row_id);
    }
    Ok(batch)
}

/// See [`Storage::delete_text`](thicket_core::Storage::delete_text).
pub(crate) fn delete_text(connection: &Connection, log: LogId, end: u32) -> rusqlite::Result<()> {
    record_expiry(connection, log, end)?;
    let statements = [
        "DELETE FROM timeline WHERE position IN
         (SELECT timeline_position FROM messages WHERE log = ? AND sequence < ? AND is_expiring)",
        "DELETE FROM messages WHERE log = ? AND sequence < ? AND is_expiring",
        "DELETE FROM file_chunks WHERE log = ? AND sequence < ?",
    ];
    statements.iter().try_for_each(|sql| connection.prepare_cached(sql)?.execute((encode_log(log), end)).map(drop))
}

/// Returns the size of the database without its free pages, which new rows reuse.
pub fn get_used_bytes(connection: &Connection) -> rusqlite::Result<u64> {
    let sql = "SELECT (page_count - freelist_count) * page_size
               FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
    connection.prepare_cached(sql)?.query_row([], |row| row.get::<_, i64>(0)).map(|bytes| bytes as u64)
}
