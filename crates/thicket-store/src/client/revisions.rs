//! Finds the timeline rows that change the text of an earlier message.

use std::ops::Range;

use rusqlite::{Connection, Result, Row};
use thicket_core::{MessageId, RoomId};

use crate::rows::decode_log;
use crate::timeline::clamp_integer;

/// Returns the positions and IDs of the last `limit` shown corrections, and shown or held withdrawals, within `positions` for whose
/// room and position `is_listed` is true, newest first.
pub fn list_last_revisions(
    connection: &Connection,
    positions: Range<u64>,
    limit: usize,
    is_listed: impl Fn(RoomId, u64) -> bool,
) -> Result<Vec<(u64, MessageId)>> {
    let mut statement = connection.prepare_cached(
        "SELECT timeline_position, room, log, sequence FROM messages
         WHERE kind IN (7, 9) AND timeline_position >= ?1 AND timeline_position < ?2
         UNION ALL SELECT position, timeline.room, log, sequence FROM timeline INDEXED BY timeline_previews
         CROSS JOIN messages ON id = message WHERE delivery = 3 AND kind = 9 AND position >= ?1 AND position < ?2
         ORDER BY 1 DESC",
    )?;
    let decode_revision = |row: &Row<'_>| {
        let (position, room, log, sequence): (i64, i64, i64, u32) = row.try_into()?;
        let revision = (position as u64, MessageId { log: decode_log(log), sequence });
        Ok(is_listed(RoomId(room as u64), revision.0).then_some(revision))
    };
    let rows = statement.query_map([positions.start, positions.end].map(clamp_integer), decode_revision)?;
    rows.filter_map(Result::transpose).take(limit).collect()
}
