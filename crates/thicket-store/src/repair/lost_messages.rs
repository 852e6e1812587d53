//! The messages that a repair could not read. Each is a gap in its room until it returns to the same position.

use std::collections::BTreeMap;
use std::ops::Range;

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::{Gap, LogId, MessageId};

use crate::rows::{MESSAGE_COLUMNS, decode_log, decode_message, encode_log};
use crate::timeline::PREVIEW_DELIVERY;

/// The log and the sequence number of each lost message, by row ID.
pub(super) type LostIds = BTreeMap<i64, (i64, u32)>;

/// Adds `lost` to the losses of earlier repairs, and turns the timeline rows of all lost messages into gaps. Returns whether
/// it has deleted the row of a shown message whose ID is unknown.
pub(super) fn record_losses(connection: &Connection, lost: &LostIds) -> Result<bool> {
    let mut insertion = connection
        .prepare("INSERT INTO lost_messages (log, sequence) VALUES (?, ?) ON CONFLICT DO UPDATE SET is_reported = 0")?;
    lost.values().try_for_each(|&id| insertion.execute(id).map(drop))?;
    // A preview is written again when its message returns.
    let sql = "DELETE FROM timeline WHERE delivery = ? AND NOT EXISTS (SELECT 1 FROM messages WHERE id = message)";
    connection.execute(sql, [PREVIEW_DELIVERY])?;
    let sql = "SELECT position, message FROM timeline
               WHERE gap_log IS NULL AND NOT EXISTS (SELECT 1 FROM messages WHERE id = message)";
    let rows: Vec<(i64, i64)> = connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect::<Result<_>>()?;
    let mut has_deleted_rows = false;
    for (position, row_id) in rows {
        if let Some(&(log, sequence)) = lost.get(&row_id) {
            let sql = "UPDATE timeline SET (gap_log, gap_start, gap_end) = (?1, ?2, ?2 + 1) WHERE position = ?3";
            connection.prepare_cached(sql)?.execute(params![log, sequence, position])?;
        } else {
            has_deleted_rows = true;
            connection.execute("DELETE FROM timeline WHERE position = ?", [position])?;
        }
    }
    // The pages of two tables may be of different ages, and `lost_messages` may have lost rows itself.
    connection.execute_batch(
        "INSERT INTO lost_messages (log, sequence, position)
         SELECT gap_log, gap_start, position FROM marked_timeline WHERE gap_log NOT NULL AND message NOT NULL
         ON CONFLICT DO UPDATE SET position = excluded.position;
         UPDATE messages SET timeline_position = position FROM timeline
         WHERE message = id AND timeline_position ISNULL AND gap_log ISNULL AND delivery != 3",
    )?;
    Ok(has_deleted_rows)
}

/// Returns the shown messages that `messages` lacks. An outdated page of the timeline may also name expired ones.
pub(super) fn list_lost_shown_messages(connection: &Connection) -> Result<LostIds> {
    let mut statement = connection.prepare(
        "SELECT message, message_log, message_sequence FROM timeline
         WHERE gap_log ISNULL AND NOT EXISTS (SELECT 1 FROM messages WHERE id = message)
             AND message_sequence >= coalesce((SELECT expired_end FROM log_ends WHERE log = message_log), 0)
             AND NOT EXISTS (SELECT 1 FROM messages WHERE log = message_log AND sequence = message_sequence)",
    )?;
    statement.query_map([], |row| Ok((row.get(0)?, (row.get(1)?, row.get(2)?))))?.collect()
}

/// Deletes the messages that fail their checksum, and returns them.
pub(super) fn delete_invalid_messages(connection: &Connection) -> Result<LostIds> {
    let mut statement = connection.prepare(&format!("SELECT {MESSAGE_COLUMNS}, id FROM messages"))?;
    let rows = statement.query_map([], |row| match decode_message(row) {
        Ok(_) => Ok(None),
        Err(_) => Ok(Some((row.get("id")?, (row.get(0)?, row.get::<_, i64>(1)? as u32)))),
    });
    let invalid: LostIds = rows?.filter_map(Result::transpose).collect::<Result<_>>()?;
    invalid.keys().try_for_each(|id| connection.execute("DELETE FROM messages WHERE id = ?", [id]).map(drop))?;
    Ok(invalid)
}

/// Returns the lost messages that the protocol has not been told of.
pub fn list_unreported_losses(connection: &Connection) -> Result<Vec<(LogId, Range<u32>)>> {
    let mut statement =
        connection.prepare("SELECT log, sequence FROM lost_messages WHERE NOT is_reported ORDER BY log, sequence")?;
    let ids: Vec<(i64, u32)> = statement.query_map([], |row| row.try_into())?.collect::<Result<_>>()?;
    let runs = ids.chunk_by(|first, second| *second == (first.0, first.1.wrapping_add(1)));
    Ok(runs.map(|run| (decode_log(run[0].0), run[0].1..run[0].1 + run.len() as u32)).collect())
}

pub(super) fn mark_losses_reported(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE lost_messages SET is_reported = 1", []).map(drop)
}

/// Returns whether `gap` is the protocol's answer to the report of a loss. Those messages have a gap each, in their rooms.
pub(crate) fn is_reported_gap(connection: &Connection, gap: Gap) -> Result<bool> {
    let sql = "SELECT count(*) FROM lost_messages WHERE log = ? AND sequence >= ? AND sequence < ?
               AND (NOT is_reported OR position NOT NULL)";
    let count: u32 = connection
        .prepare_cached(sql)?
        .query_row(params![encode_log(gap.log), gap.start, gap.end], |row| row.get(0))?;
    Ok(count == gap.end - gap.start)
}

/// Replaces the gap of the lost message `id` by its new row `row_id`. Returns its position, or `None` if it has no gap.
pub(crate) fn fill_gap(connection: &Connection, id: MessageId, row_id: i64) -> Result<Option<i64>> {
    let key = params![encode_log(id.log), id.sequence];
    let mut lookup = connection.prepare_cached("SELECT position FROM lost_messages WHERE log = ? AND sequence = ?")?;
    let Some(position) = lookup.query_row(key, |row| row.get::<_, Option<i64>>(0)).optional()? else { return Ok(None) };
    connection.prepare_cached("DELETE FROM lost_messages WHERE log = ? AND sequence = ?")?.execute(key)?;
    let sql = "UPDATE timeline SET (message, message_log, message_sequence) = (?, gap_log, gap_start),
                   (gap_log, gap_start, gap_end) = (NULL, NULL, NULL)
               WHERE position = ?";
    let row_count = connection.prepare_cached(sql)?.execute(params![row_id, position])?;
    Ok(position.filter(|_| row_count == 1))
}

/// Returns whether the timeline had passed the message `id` before a repair made the protocol fetch its log again.
pub(crate) fn was_passed(connection: &Connection, id: MessageId) -> Result<bool> {
    let mut statement = connection.prepare_cached("SELECT 1 FROM log_ends WHERE log = ? AND repaired_end > ?")?;
    statement.exists(params![encode_log(id.log), id.sequence])
}

/// Records that the text of `log` below sequence number `end` has expired, and deletes the gaps of its lost messages.
pub(crate) fn record_expiry(connection: &Connection, log: LogId, end: u32) -> Result<()> {
    let statements = [
        "INSERT INTO log_ends (log, expired_end) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET expired_end = max(expired_end, ?2)",
        "DELETE FROM timeline WHERE position IN (SELECT position FROM lost_messages WHERE log = ? AND sequence < ?)",
        "DELETE FROM lost_messages WHERE log = ? AND sequence < ?",
    ];
    statements
        .iter()
        .try_for_each(|sql| connection.prepare_cached(sql)?.execute(params![encode_log(log), end]).map(drop))
}
