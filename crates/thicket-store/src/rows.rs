//! Converts between the core's types and column values.

use rusqlite::{Connection, Row, ffi};
use thicket_core::{Delivery, LogId, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId};

/// The columns that [`decode_message`] expects at the start of a row.
pub const MESSAGE_COLUMNS: &str = "messages.log, messages.sequence, messages.room, messages.kind, messages.is_urgent, \
    messages.user, messages.sent_minute, messages.text_model, messages.bit_count, messages.payload, \
    messages.checksum";
pub(crate) const MESSAGE_COLUMN_COUNT: usize = 11;

/// Returns the value of the `log` column.
pub fn encode_log(log: LogId) -> i64 {
    i64::from(log.origin.0) << 32 | i64::from(log.incarnation)
}

pub(crate) fn decode_log(value: i64) -> LogId {
    LogId { origin: ServerId((value >> 32) as u16), incarnation: value as u32 }
}

pub(crate) fn encode_kind(kind: MessageKind) -> u16 {
    match kind {
        MessageKind::Text => 0,
        MessageKind::Directory => 1,
        MessageKind::Roster => 2,
        MessageKind::Lineage => 3,
        MessageKind::Extension(number) => 4 + u16::from(number),
    }
}

fn decode_kind(row: &Row<'_>, column: usize) -> rusqlite::Result<MessageKind> {
    match row.get(column)? {
        0 => Ok(MessageKind::Text),
        1 => Ok(MessageKind::Directory),
        2 => Ok(MessageKind::Roster),
        3 => Ok(MessageKind::Lineage),
        code @ 4..260 => Ok(MessageKind::Extension((code - 4) as u8)),
        value => Err(rusqlite::Error::IntegralValueOutOfRange(column, value)),
    }
}

pub(crate) fn encode_delivery(delivery: Delivery) -> u8 {
    match delivery {
        Delivery::InOrder => 0,
        Delivery::Recovered => 1,
        Delivery::History => 2,
    }
}

pub(crate) fn decode_delivery(row: &Row<'_>, column: usize) -> rusqlite::Result<Delivery> {
    match row.get(column)? {
        0 => Ok(Delivery::InOrder),
        1 => Ok(Delivery::Recovered),
        2 => Ok(Delivery::History),
        value => Err(rusqlite::Error::IntegralValueOutOfRange(column, value)),
    }
}

/// Reads a message from a row that starts with [`MESSAGE_COLUMNS`], and verifies its checksum.
pub fn decode_message(row: &Row<'_>) -> rusqlite::Result<Message> {
    let message = Message {
        id: MessageId { log: decode_log(row.get(0)?), sequence: row.get(1)? },
        room: RoomId(row.get::<_, i64>(2)? as u64),
        kind: decode_kind(row, 3)?,
        priority: if row.get(4)? { Priority::Urgent } else { Priority::Normal },
        user: row.get(5)?,
        sent_minute: row.get(6)?,
        text_model: row.get(7)?,
        payload: Payload { bit_count: row.get::<_, u32>(8)? as usize, bytes: row.get(9)? },
    };
    if compute_checksum(&message) != row.get::<_, u32>(10)? {
        let description = format!("stored message {} does not match its checksum", message.id);
        return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(description)));
    }
    Ok(message)
}

/// SQLite does not detect a flipped bit within a value, and a damaged payload would decode to plausible, wrong text.
pub(crate) fn compute_checksum(message: &Message) -> u32 {
    let Message { id, room, kind, priority, user, sent_minute, text_model, payload } = message;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode_log(id.log).to_le_bytes());
    hasher.update(&room.0.to_le_bytes());
    for value in [id.sequence, *sent_minute, *text_model, payload.bit_count as u32, user.len() as u32] {
        hasher.update(&value.to_le_bytes());
    }
    hasher.update(&[encode_kind(*kind) as u8, u8::from(*priority == Priority::Urgent)]);
    hasher.update(user.as_bytes());
    hasher.update(&payload.bytes);
    hasher.finalize()
}

/// Returns the distinct payloads of all stored [`MessageKind::Roster`] messages, whether shown or held, and of those
/// that a restore carried over.
pub fn list_roster_payloads(connection: &Connection) -> rusqlite::Result<Vec<Vec<u8>>> {
    // `thicket roster show` reads a database that may not have been upgraded yet.
    let mut statement = connection.prepare(match connection.table_exists(None, "restored_roster_updates")? {
        true => "SELECT payload FROM messages WHERE kind = 2 UNION SELECT payload FROM restored_roster_updates",
        false => "SELECT DISTINCT payload FROM messages WHERE kind = 2",
    })?;
    statement.query_map([], |row| row.get(0))?.collect()
}

/// Returns whether a stored [`MessageKind::Roster`] message has `payload`, so that other servers get it too.
pub fn has_roster_message(connection: &Connection, payload: &[u8]) -> rusqlite::Result<bool> {
    connection.prepare("SELECT 1 FROM messages WHERE kind = 2 AND payload = ?")?.exists([payload])
}
