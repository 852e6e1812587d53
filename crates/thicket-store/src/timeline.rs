//! The timeline: shown messages, previews and gaps, numbered from 1 in the order in which this server showed them.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;

use rusqlite::{Connection, OptionalExtension, Row, params};
use thicket_core::{Delivery, Gap, Message, MessageId, RoomId};

use crate::rows::{MESSAGE_COLUMN_COUNT, MESSAGE_COLUMNS, decode_delivery, decode_log, decode_message, encode_log};

/// The room under which gaps are listed, since their real rooms are unknown.
pub const GAP_ROOM: RoomId = RoomId(u64::MAX);

/// The value of the column `delivery` in a preview.
pub(crate) const PREVIEW_DELIVERY: u8 = 3;

/// A position that a client may keep. Its text form is `POSITION_TAG`; the default is the start of the timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The position of the last row that the client has read.
    pub position: u64,
    tag: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}_{:x}", self.position, self.tag)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cursor {0:?} does not have the form POSITION_TAG")]
pub struct ParseCursorError(String);

impl FromStr for Cursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = || {
            let (position, tag) = text.split_once('_')?;
            Some(Self { position: position.parse().ok()?, tag: u64::from_str_radix(tag, 16).ok()? })
        };
        parse_fields().ok_or_else(|| ParseCursorError(text.to_owned()))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum TimelineItem {
    Message(Message, Delivery),
    /// A held message. The row is deleted when the message is shown.
    Preview(Message),
    Gap(Gap),
}

#[derive(Clone, Debug, PartialEq)]
pub struct TimelineRow {
    pub position: u64,
    /// This server's wall clock, in milliseconds since the Unix epoch. It decreases after a clock step.
    pub shown_at_ms: u64,
    /// See [`OrderKey`](crate::history::OrderKey).
    pub rank: u64,
    /// The position that the message's preview had.
    pub preview_position: Option<u64>,
    pub item: TimelineItem,
}

#[derive(Clone, Debug)]
pub struct TimelineQuery<'a> {
    /// `None` selects every row. Include [`GAP_ROOM`] to select gaps.
    pub rooms: Option<&'a [RoomId]>,
    pub positions: Range<u64>,
    pub is_newest_first: bool,
    pub limit: usize,
}

/// Returns the last position ever assigned, or 0.
pub fn get_last_position(connection: &Connection) -> rusqlite::Result<u64> {
    let mut statement = connection.prepare_cached("SELECT seq FROM sqlite_sequence WHERE name = 'timeline'")?;
    Ok(statement.query_row([], |row| row.get::<_, i64>(0)).optional()?.unwrap_or(0) as u64)
}

/// Returns the cursor of `position`, which is at most [`get_last_position`].
pub fn get_cursor(connection: &Connection, position: u64) -> rusqlite::Result<Cursor> {
    let tag = connection
        .prepare_cached("SELECT tag FROM timeline_epochs WHERE first_position <= ? ORDER BY first_position DESC")?
        .query_row([clamp_integer(position)], |row| row.get::<_, i64>(0))
        .optional()?;
    Ok(Cursor { position, tag: tag.unwrap_or(0) as u64 })
}

/// Returns `false` if `cursor` was issued by another server, or for rows that were lost with a disk.
pub fn is_cursor_valid(connection: &Connection, cursor: Cursor) -> rusqlite::Result<bool> {
    Ok(cursor.position <= get_last_position(connection)? && get_cursor(connection, cursor.position)? == cursor)
}

/// Returns the position of the message `id`, if it is shown.
pub fn find_position(connection: &Connection, id: MessageId) -> rusqlite::Result<Option<u64>> {
    let position = connection
        .prepare_cached("SELECT timeline_position FROM messages WHERE log = ? AND sequence = ?")?
        .query_row(params![encode_log(id.log), id.sequence], |row| row.get::<_, Option<i64>>(0))
        .optional()?;
    Ok(position.flatten().map(|position| position as u64))
}

/// Returns the position of the preview of the held message `id`, if it has one.
pub fn find_preview_position(connection: &Connection, id: MessageId) -> rusqlite::Result<Option<u64>> {
    let mut statement = connection.prepare_cached(
        "SELECT position FROM timeline
         WHERE delivery = 3 AND message = (SELECT id FROM messages WHERE log = ? AND sequence = ?)",
    )?;
    statement.query_row(params![encode_log(id.log), id.sequence], |row| Ok(row.get::<_, i64>(0)? as u64)).optional()
}

/// Returns the position of the last gap that starts with the message `id`, or of the disk loss that `id` reports.
pub fn find_gap_position(connection: &Connection, id: MessageId) -> rusqlite::Result<Option<u64>> {
    let sql = "SELECT max(position) FROM timeline WHERE room = ?1
               AND (gap_log = ?2 AND gap_start = ?3 OR message = (SELECT id FROM messages WHERE log = ?2 AND sequence = ?3))";
    let parameters = params![GAP_ROOM.0 as i64, encode_log(id.log), id.sequence];
    let position: Option<i64> = connection.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?;
    Ok(position.map(|position| position as u64))
}

/// Returns the positions of the previews of all rooms, ascending.
pub fn list_preview_positions(connection: &Connection) -> rusqlite::Result<Vec<u64>> {
    let sql = "SELECT position FROM timeline INDEXED BY timeline_previews WHERE delivery = 3 ORDER BY position";
    connection.prepare_cached(sql)?.query_map([], |row| Ok(row.get::<_, i64>(0)? as u64))?.collect()
}

/// Returns the first `query.limit` rows that match `query`.
pub fn read_rows(connection: &Connection, query: &TimelineQuery<'_>) -> rusqlite::Result<Vec<TimelineRow>> {
    list_positions(connection, query, "")?.into_iter().map(|position| read_row(connection, position as u64)).collect()
}

/// Like [`read_rows`], for the urgent ones.
pub fn read_urgent_rows(connection: &Connection, query: &TimelineQuery<'_>) -> rusqlite::Result<Vec<TimelineRow>> {
    let positions = list_positions(connection, query, "AND is_urgent")?;
    positions.into_iter().map(|position| read_row(connection, position as u64)).collect()
}

/// Fails if there is no row at `position`.
pub fn read_row(connection: &Connection, position: u64) -> rusqlite::Result<TimelineRow> {
    static SQL: LazyLock<String> = LazyLock::new(|| {
        format!(
            "SELECT {MESSAGE_COLUMNS}, position, shown_at_ms, rank, preview_position, delivery, gap_log, gap_start, gap_end
             FROM timeline LEFT JOIN messages ON messages.id = timeline.message WHERE position = ?"
        )
    });
    connection.prepare_cached(&SQL)?.query_row([clamp_integer(position)], decode_row)
}

/// Reads only the index, so that a query over many rooms loads no more than `query.limit` messages.
fn list_positions(connection: &Connection, query: &TimelineQuery<'_>, condition: &str) -> rusqlite::Result<Vec<i64>> {
    let room_condition = if query.rooms.is_some() { "room = ?" } else { "? IS NULL" };
    let order = if query.is_newest_first { "DESC" } else { "ASC" };
    let mut statement = connection.prepare_cached(&format!(
        "SELECT position FROM timeline WHERE {room_condition} {condition} AND position >= ? AND position < ?
         ORDER BY position {order}"
    ))?;
    let rooms = query.rooms.map_or(vec![None], |rooms| rooms.iter().map(|room| Some(room.0 as i64)).collect());
    let mut positions = Vec::new();
    for room in rooms {
        let parameters = params![room, clamp_integer(query.positions.start), clamp_integer(query.positions.end)];
        for position in statement.query_map(parameters, |row| row.get::<_, i64>(0))?.take(query.limit) {
            positions.push(position?);
        }
    }
    positions.sort_unstable_by_key(|&position| if query.is_newest_first { -position } else { position });
    positions.dedup();
    positions.truncate(query.limit);
    Ok(positions)
}

fn decode_row(row: &Row<'_>) -> rusqlite::Result<TimelineRow> {
    let [position, shown_at_ms, rank, preview_position, delivery, gap_log, gap_start, gap_end] =
        std::array::from_fn(|index| MESSAGE_COLUMN_COUNT + index);
    let item = match row.get(gap_log)? {
        Some(log) => {
            TimelineItem::Gap(Gap { log: decode_log(log), start: row.get(gap_start)?, end: row.get(gap_end)? })
        }
        None if row.get::<_, u8>(delivery)? == PREVIEW_DELIVERY => TimelineItem::Preview(decode_message(row)?),
        None => TimelineItem::Message(decode_message(row)?, decode_delivery(row, delivery)?),
    };
    let get_unsigned = |column| row.get::<_, i64>(column).map(|value| value as u64);
    Ok(TimelineRow {
        position: get_unsigned(position)?,
        shown_at_ms: get_unsigned(shown_at_ms)?,
        rank: get_unsigned(rank)?,
        preview_position: row.get::<_, Option<i64>>(preview_position)?.map(|value| value as u64),
        item,
    })
}

/// SQLite's integers are signed.
pub(crate) fn clamp_integer(value: u64) -> i64 {
    i64::try_from(value).unwrap_or(i64::MAX)
}
