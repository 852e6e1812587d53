//! What has changed in the timeline besides new rows: replaced previews, and deletions.

use std::ops::Range;

use rusqlite::{Connection, Result, Row, params};
use thicket_core::{Delivery, MessageId, RoomId};

use crate::rows::encode_log;
use crate::timeline::{TimelineItem, TimelineRow, clamp_integer, read_row};

pub struct OpenPreview {
    pub room: RoomId,
    pub preview_position: u64,
    /// The preview's position, or that of the message which has replaced it since.
    pub current_position: u64,
    pub is_urgent: bool,
}

/// Returns the previews within `positions` whose messages are not within them, in ascending order.
pub fn list_open_previews(connection: &Connection, positions: Range<u64>) -> Result<Vec<OpenPreview>> {
    let mut statement = connection.prepare_cached(
        "SELECT room, position, position, is_urgent FROM timeline INDEXED BY timeline_previews
         WHERE delivery = 3 AND position >= ?1 AND position < ?2
         UNION ALL SELECT room, preview_position, position, is_urgent FROM timeline INDEXED BY timeline_replaced_previews
         WHERE position >= ?2 AND preview_position >= ?1 AND preview_position < ?2 ORDER BY 2",
    )?;
    let decode_preview = |row: &Row<'_>| {
        let (room, preview_position, current_position, is_urgent): (i64, i64, i64, _) = row.try_into()?;
        let (preview_position, current_position) = (preview_position as u64, current_position as u64);
        Ok(OpenPreview { room: RoomId(room as u64), preview_position, current_position, is_urgent })
    };
    statement.query_map([positions.start, positions.end].map(clamp_integer), decode_preview)?.collect()
}

/// Rebuilds the deleted rows of the urgent previews within `positions`, in ascending order. `rooms` of `None` selects all rooms.
pub fn read_replaced_previews(
    connection: &Connection,
    rooms: Option<&[RoomId]>,
    positions: Range<u64>,
) -> Result<Vec<TimelineRow>> {
    let mut statement = connection.prepare_cached(
        "SELECT position FROM timeline INDEXED BY timeline_replaced_previews
         WHERE preview_position >= ? AND preview_position < ? AND is_urgent ORDER BY preview_position",
    )?;
    let mut previews = Vec::new();
    for position in
        statement.query_map([positions.start, positions.end].map(clamp_integer), |row| row.get::<_, i64>(0))?
    {
        let row = read_row(connection, position? as u64)?;
        if let (TimelineItem::Message(message, delivery), Some(position)) = (row.item, row.preview_position)
            && delivery != Delivery::History
            && message.kind.has_text()
            && rooms.is_none_or(|rooms| rooms.contains(&message.room))
        {
            previews.push(TimelineRow {
                position,
                preview_position: None,
                item: TimelineItem::Preview(message),
                ..row
            });
        }
    }
    Ok(previews)
}

/// Returns a number that changes whenever a timeline row other than a preview is deleted.
pub fn count_deleted_rows(connection: &Connection) -> Result<i64> {
    connection.prepare_cached("SELECT ifnull(max(count), 0) FROM timeline_deletions")?.query_row([], |row| row.get(0))
}

/// Returns whether the message `id` is stored, and neither shown nor withdrawn.
pub fn is_held_text(connection: &Connection, id: MessageId) -> Result<bool> {
    let sql = "SELECT 1 FROM messages WHERE log = ? AND sequence = ? AND has_text AND timeline_position ISNULL";
    connection.prepare_cached(sql)?.exists(params![encode_log(id.log), id.sequence])
}
