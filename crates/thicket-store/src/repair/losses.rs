//! Names the lost rows of a table from its indexes.

use std::collections::BTreeMap;
use std::ops::Range;

use rusqlite::types::Value;
use rusqlite::{Connection, Result};

use super::RepairReport;
use super::lost_messages::LostIds;
use super::page_salvage::PageSalvage;
use crate::OpenError;

/// What the indexes of the damaged database say about the rows that its tables have lost.
#[derive(Default)]
pub(super) struct Losses {
    pub messages: LostIds,
    /// Whether `messages` may be incomplete.
    pub has_unknown_messages: bool,
    /// The room and the rank of timeline rows, by position.
    pub ranks: BTreeMap<i64, (i64, i64)>,
    /// Every roster update, since one that is lost must still apply.
    pub roster_payloads: Vec<Vec<u8>>,
    /// The user, the scope, the key, the log and the sequence number of every idempotency key, if their table has lost rows.
    pub keys: Vec<Vec<Value>>,
}

/// Compares the copies of `messages` and `timeline` with their indexes in the damaged database.
pub(super) fn find_losses(salvage: &mut PageSalvage<'_>, report: &RepairReport) -> Result<Losses, OpenError> {
    let (target, target_path) = (salvage.target, salvage.target_path);
    let list_rows = |table| list_row_ranges(target, table).map_err(|cause| OpenError::from_sqlite(target_path, cause));
    let is_lost = |ranges: &[Range<i64>], row_id: i64| {
        ranges.get(ranges.partition_point(|range| range.end <= row_id)).is_none_or(|range| row_id < range.start)
    };
    let mut losses = Losses { has_unknown_messages: report.is_rolled_back, ..Losses::default() };
    if report.has_lost_rows("messages") {
        let ranges = list_rows("messages")?;
        losses.has_unknown_messages |= !salvage.read_index("messages_by_log", |values| {
            if let [Value::Integer(log), Value::Integer(sequence), Value::Integer(row_id)] = *values
                && is_lost(&ranges, row_id)
            {
                losses.messages.insert(row_id, (log, sequence as u32));
            }
        })?;
        salvage.read_index("roster_messages", |values| {
            if let [Value::Blob(payload), _] = values {
                losses.roster_payloads.push(payload.clone());
            }
        })?;
    }
    if report.has_lost_rows("timeline") {
        let ranges = list_rows("timeline")?;
        salvage.read_index("timeline_by_rank", |values| {
            if let [Value::Integer(room), Value::Integer(rank), Value::Integer(position)] = *values
                && is_lost(&ranges, position)
            {
                losses.ranks.insert(position, (room, rank));
            }
        })?;
    }
    if report.incomplete_tables.contains("sent_messages") && !report.is_rolled_back {
        salvage.read_index("sent_messages_by_key", |values| losses.keys.push(values.to_vec()))?;
    }
    Ok(losses)
}

/// Returns the row IDs of `table`, in ascending order.
fn list_row_ranges(connection: &Connection, table: &str) -> Result<Vec<Range<i64>>> {
    let mut ranges = Vec::<Range<i64>>::new();
    for row_id in
        connection.prepare(&format!("SELECT rowid FROM {table} ORDER BY rowid"))?.query_map([], |row| row.get(0))?
    {
        match (ranges.last_mut(), row_id?) {
            (Some(range), row_id) if range.end == row_id => range.end += 1,
            (_, row_id) => ranges.push(row_id..row_id + 1),
        }
    }
    Ok(ranges)
}
