//! Converts between the core's types and column values.

use rusqlite::{Connection, Row, params};
use thicket_core::{Addressing, Delivery, LogId, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId};

use crate::error::create_damage_error;

/// The columns that [`decode_message`] expects at the start of a row.
pub const MESSAGE_COLUMNS: &str = "messages.log, messages.sequence, messages.room, messages.kind, messages.is_urgent, \
    messages.user, messages.sent_minute, messages.text_model, messages.bit_count, messages.payload, \
    messages.checksum, messages.addressing, messages.room_clock";
pub(crate) const MESSAGE_COLUMN_COUNT: usize = 13;

/// Returns the value of the `log` column.
pub fn encode_log(log: LogId) -> i64 {
    i64::from(log.origin.0) << 32 | i64::from(log.incarnation)
}

pub(crate) fn decode_log(value: i64) -> LogId {
    LogId { origin: ServerId((value >> 32) as u16), incarnation: value as u32 }
}

/// Reads a row that starts with a log and a sequence number.
pub(crate) fn decode_id(row: &Row<'_>) -> rusqlite::Result<MessageId> {
    Ok(MessageId { log: decode_log(row.get(0)?), sequence: row.get(1)? })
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

pub(crate) fn decode_kind(row: &Row<'_>, column: usize) -> rusqlite::Result<MessageKind> {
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

/// The room and the payload of an encrypted message as they cross the links, if its row has the plaintext.
type Ciphertext = Option<(RoomId, Payload)>;

/// Returns the value of the `addressing` column. `encrypted` is the message of which `message` is the plaintext.
pub(crate) fn encode_addressing(message: &Message, encrypted: Option<&Message>) -> Option<Vec<u8>> {
    let ciphertext = encrypted.map(|encrypted| (encrypted.room, &encrypted.payload));
    (message.addressing != Addressing::default())
        .then(|| postcard::to_stdvec(&(&message.addressing, ciphertext)).expect("the value is serializable"))
}

/// Reads a message from a row that starts with [`MESSAGE_COLUMNS`], and verifies its checksum. An encrypted message is
/// returned as plaintext if it has been shown.
pub fn decode_message(row: &Row<'_>) -> rusqlite::Result<Message> {
    Ok(decode_row(row)?.0)
}

/// Like [`decode_message`], but returns every message as it crosses the links.
pub(crate) fn decode_wire_message(row: &Row<'_>) -> rusqlite::Result<Message> {
    Ok(match decode_row(row)? {
        (message, Some((room, payload))) => Message { room, user: Default::default(), payload, ..message },
        (message, None) => message,
    })
}

pub(crate) fn decode_row(row: &Row<'_>) -> rusqlite::Result<(Message, Ciphertext)> {
    let addressing_bytes: Option<Vec<u8>> = row.get(11)?;
    // Bytes that do not decode are damaged, and so fail the checksum.
    let (addressing, ciphertext) =
        addressing_bytes.as_ref().and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default();
    let message = Message {
        id: decode_id(row)?,
        room: RoomId(row.get::<_, i64>(2)? as u64),
        kind: decode_kind(row, 3)?,
        priority: if row.get(4)? { Priority::Urgent } else { Priority::Normal },
        user: row.get(5)?,
        sent_minute: row.get(6)?,
        room_clock: row.get(12)?,
        text_model: row.get(7)?,
        payload: Payload { bit_count: row.get::<_, u32>(8)? as usize, bytes: row.get(9)? },
        addressing,
    };
    if compute_checksum(&message, addressing_bytes.as_deref()) != row.get::<_, u32>(10)? {
        let description = format!("stored message {} does not match its checksum", message.id);
        return Err(create_damage_error(description));
    }
    Ok((message, ciphertext))
}

/// Makes the row `row_id` read as `message` to clients. `encrypted` is the message of which that is the plaintext.
pub(crate) fn update_message(
    connection: &Connection,
    row_id: i64,
    message: &Message,
    encrypted: Option<&Message>,
) -> rusqlite::Result<()> {
    let mut statement = connection.prepare_cached(
        "UPDATE messages SET (kind, room, user, bit_count, payload, checksum, addressing) = (?, ?, ?, ?, ?, ?, ?)
         WHERE id = ?",
    )?;
    let (kind, room, payload) = (encode_kind(message.kind), message.room.0 as i64, &message.payload);
    let addressing = encode_addressing(message, encrypted);
    let (bit_count, checksum) = (payload.bit_count as i64, compute_checksum(message, addressing.as_deref()));
    statement
        .execute(params![kind, room, message.user, bit_count, payload.bytes, checksum, addressing, row_id])
        .map(drop)
}

/// SQLite does not detect a flipped bit within a value, and a damaged payload would decode to plausible, wrong text.
pub(crate) fn compute_checksum(message: &Message, addressing: Option<&[u8]>) -> u32 {
    let Message { id, room, kind, priority, user, sent_minute, text_model, payload, .. } = message;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode_log(id.log).to_le_bytes());
    hasher.update(&room.0.to_le_bytes());
    for value in [id.sequence, *sent_minute, *text_model, payload.bit_count as u32, user.len() as u32] {
        hasher.update(&value.to_le_bytes());
    }
    hasher.update(&[encode_kind(*kind) as u8, u8::from(*priority == Priority::Urgent)]);
    hasher.update(user.as_bytes());
    hasher.update(&payload.bytes);
    hasher.update(addressing.unwrap_or_default());
    // The rows of schema version 2 have neither an addressing nor a room clock.
    if message.room_clock > 0 {
        hasher.update(&message.room_clock.to_le_bytes());
    }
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
