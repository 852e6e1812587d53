//! One row of the search index: the folded text of up to 256 consecutive timeline positions.

use std::ops::Range;

use rusqlite::{Connection, Result, Row, params};
use thicket_core::{MessageKind, RoomId};

use super::folding::fold_text;
use crate::rows::{MESSAGE_COLUMNS, decode_kind, decode_message};

/// The triggers of the schema repeat this value.
pub(super) const BLOCK_SHIFT: u32 = 8;

/// A shown message or a preview that has text.
pub struct SourceRow {
    pub position: u64,
    pub room: RoomId,
    pub sent_minute: u32,
    /// `None` if it is not yet decoded.
    pub body: Option<String>,
    /// Empty for a photo, and for a message without a file.
    file_name: String,
}

fn read_file_name(connection: &Connection, row_id: i64) -> Result<String> {
    let mut statement = connection.prepare_cached(&format!("SELECT {MESSAGE_COLUMNS} FROM messages WHERE id = ?"))?;
    let attachment = statement.query_row([row_id], decode_message)?.get_attachment();
    Ok(attachment.map(|attachment| attachment.name).unwrap_or_default())
}

/// Returns the messages of `block`, in ascending order.
pub fn list_source_rows(connection: &Connection, block: u64) -> Result<Vec<SourceRow>> {
    let mut statement = connection.prepare_cached(
        "SELECT position, timeline.room, sent_minute, body, messages.id, kind
         FROM timeline JOIN messages ON messages.id = timeline.message LEFT JOIN decoded_bodies USING (position)
         WHERE position >= ? AND position < ? AND (timeline_position = position OR delivery = 3) AND has_text
         ORDER BY position",
    )?;
    let decode_row = |row: &Row<'_>| {
        let (position, room, sent_minute, body, row_id): (i64, i64, _, _, _) = row.try_into()?;
        let has_file = decode_kind(row, 5)? == MessageKind::FILE;
        let file_name = if has_file { read_file_name(connection, row_id)? } else { String::new() };
        Ok(SourceRow { position: position as u64, room: RoomId(room as u64), sent_minute, body, file_name })
    };
    statement.query_map([block, block + 1].map(|block| (block << BLOCK_SHIFT) as i64), decode_row)?.collect()
}

/// The low byte of the position, the room, the minute and the length of the text.
type StoredEntry = (u8, u64, u32, usize);

pub(super) struct Entry {
    pub position: u64,
    pub room: RoomId,
    pub sent_minute: u32,
    /// Where the message is in the block's text.
    pub text_range: Range<usize>,
}

/// Returns the columns `entries` and `text` for those of `rows` that have a body.
pub(super) fn encode_block(rows: &[SourceRow]) -> (Vec<u8>, String) {
    let (mut entries, mut text) = (Vec::<StoredEntry>::new(), String::new());
    for row in rows {
        let Some(body) = &row.body else { continue };
        let folded =
            if row.file_name.is_empty() { fold_text(body) } else { fold_text(&format!("{body} {}", row.file_name)) };
        entries.push((row.position as u8, row.room.0, row.sent_minute, folded.len()));
        text += &folded;
    }
    (postcard::to_stdvec(&entries).expect("integers can be serialized"), text)
}

/// Returns the entries in descending order.
pub(super) fn decode_entries(block: u64, entries: &[u8], text_length: usize) -> Result<impl Iterator<Item = Entry>> {
    let entries: Vec<StoredEntry> = postcard::from_bytes(entries)
        .map_err(|cause| rusqlite::Error::FromSqlConversionFailure(0, rusqlite::types::Type::Blob, cause.into()))?;
    Ok(entries.into_iter().rev().scan(text_length, move |end, (low_byte, room, sent_minute, length)| {
        let text_range = end.checked_sub(length)?..*end;
        *end = text_range.start;
        Some(Entry {
            position: block << BLOCK_SHIFT | u64::from(low_byte),
            room: RoomId(room),
            sent_minute,
            text_range,
        })
    }))
}

/// Builds `block` from the rows that the caller's transaction sees, so that it cannot bring back a deleted text.
pub fn index_block(connection: &Connection, block: u64) -> Result<()> {
    let rows = list_source_rows(connection, block)?;
    let ((entries, text), minutes) = (encode_block(&rows), rows.iter().map(|row| row.sent_minute));
    let (first_minute, last_minute) = (minutes.clone().min().unwrap_or(0), minutes.max().unwrap_or(0));
    let has_undecoded = rows.iter().any(|row| row.body.is_none());
    let values = params![block as i64, has_undecoded, first_minute, last_minute, entries, text.as_bytes()];
    connection.prepare_cached("REPLACE INTO search_blocks VALUES (?, ?, ?, ?, ?, ?)")?.execute(values).map(drop)
}
