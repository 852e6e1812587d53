//! Idempotency keys, delivery status and the cache of decoded bodies.

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use thicket_core::{MessageId, RoomId, ServerId};

use crate::rows::{decode_log, encode_log};

/// Replaces [`SentMessage::request_hash`] once the message is withdrawn, since that would confirm a guess of its text.
pub const WITHDRAWN_REQUEST_HASH: i64 = 0;

/// What is recorded about a message that a client of this server sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentMessage {
    pub id: MessageId,
    pub user: String,
    /// Idempotency keys are unique for one user and scope.
    pub key_scope: String,
    pub idempotency_key: Option<String>,
    /// Detects the reuse of a key for a different request.
    pub request_hash: i64,
    /// Whether a neighbour has stored the message.
    pub is_forwarded: bool,
}

fn decode_sent_message(row: &Row<'_>) -> Result<SentMessage> {
    let (log, sequence, user, key_scope, idempotency_key, request_hash, is_forwarded) = row.try_into()?;
    let id = MessageId { log: decode_log(log), sequence };
    Ok(SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded })
}

pub fn insert_sent_message(connection: &Connection, message: &SentMessage) -> Result<()> {
    let SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded } = message;
    let parameters =
        params![encode_log(id.log), id.sequence, user, key_scope, idempotency_key, request_hash, is_forwarded];
    connection.prepare_cached("INSERT INTO sent_messages VALUES (?, ?, ?, ?, ?, ?, ?)")?.execute(parameters).map(drop)
}

pub fn find_by_key(connection: &Connection, user: &str, key_scope: &str, key: &str) -> Result<Option<SentMessage>> {
    let sql = "SELECT * FROM sent_messages WHERE user = ? AND key_scope = ? AND idempotency_key = ?";
    connection.prepare_cached(sql)?.query_row([user, key_scope, key], decode_sent_message).optional()
}

pub fn find_by_id(connection: &Connection, id: MessageId) -> Result<Option<SentMessage>> {
    let mut statement = connection.prepare_cached("SELECT * FROM sent_messages WHERE log = ? AND sequence = ?")?;
    statement.query_row(params![encode_log(id.log), id.sequence], decode_sent_message).optional()
}

/// Returns the first `limit` sent messages from `start` on that are not marked as forwarded, in ascending order.
pub fn list_unforwarded_ids(connection: &Connection, start: MessageId, limit: usize) -> Result<Vec<MessageId>> {
    let mut statement = connection.prepare_cached(
        "SELECT log, sequence FROM sent_messages WHERE (log, sequence) >= (?, ?) AND NOT is_forwarded
         ORDER BY log, sequence LIMIT ?",
    )?;
    let decode_id = |row: &Row<'_>| Ok(MessageId { log: decode_log(row.get(0)?), sequence: row.get(1)? });
    statement.query_map(params![encode_log(start.log), start.sequence, limit as i64], decode_id)?.collect()
}

pub fn mark_forwarded(connection: &Connection, id: MessageId) -> Result<()> {
    let sql = "UPDATE sent_messages SET is_forwarded = 1 WHERE log = ? AND sequence = ? AND NOT is_forwarded";
    connection.prepare_cached(sql)?.execute(params![encode_log(id.log), id.sequence]).map(drop)
}

/// Does nothing if the message has been withdrawn or deleted since `body` was decoded.
pub fn insert_decoded_body(connection: &Connection, position: u64, body: &str) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO decoded_bodies
               SELECT position, ? FROM timeline JOIN messages ON messages.id = message WHERE position = ? AND has_text";
    connection.prepare_cached(sql)?.execute(params![body, position as i64]).map(drop)
}

pub fn find_decoded_body(connection: &Connection, position: u64) -> Result<Option<String>> {
    let mut statement = connection.prepare_cached("SELECT body FROM decoded_bodies WHERE position = ?")?;
    statement.query_row([position as i64], |row| row.get(0)).optional()
}

/// Returns the room of the stored message `id`.
pub fn find_room(connection: &Connection, id: MessageId) -> Result<Option<RoomId>> {
    let mut statement = connection.prepare_cached("SELECT room FROM messages WHERE log = ? AND sequence = ?")?;
    statement
        .query_row(params![encode_log(id.log), id.sequence], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))
        .optional()
}

/// Returns whether `user` of `server` wrote one of the last `limit` messages of `room`.
pub fn is_recent_author(
    connection: &Connection,
    room: RoomId,
    server: ServerId,
    user: &str,
    limit: u32,
) -> Result<bool> {
    let mut statement = connection.prepare_cached(
        "SELECT 1 FROM (SELECT message FROM timeline WHERE room = ? ORDER BY position DESC LIMIT ?)
         JOIN messages ON messages.id = message WHERE log >> 32 = ? AND user = ? AND has_text",
    )?;
    statement.exists(params![room.0 as i64, limit, server.0, user])
}
