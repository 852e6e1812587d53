//! The index of the messages that refer to another one, and the acknowledgements that they carry.

use rusqlite::{Connection, Result, Row, params};
use thicket_core::{Acknowledgement, MessageId, Relation, RoomId, ServerId, StoredAcknowledgement};

use crate::rows::{decode_kind, decode_log, encode_kind, encode_log};

/// Reads a row that starts with the columns `log` and `sequence`.
fn decode_id(row: &Row<'_>) -> Result<MessageId> {
    Ok(MessageId { log: decode_log(row.get(0)?), sequence: row.get(1)? })
}

pub(crate) fn put_relation(connection: &Connection, target: MessageId, relation: Relation) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "INSERT OR IGNORE INTO relations SELECT id, ?, ?, ?, ? FROM messages WHERE log = ? AND sequence = ?",
    )?;
    let Relation { message, kind, room } = relation;
    let (target_log, log) = (encode_log(target.log), encode_log(message.log));
    statement
        .execute(params![encode_kind(kind), room.0 as i64, target_log, target.sequence, log, message.sequence])
        .map(drop)
}

/// Returns the relations to `target`, in order of arrival.
pub fn list_relations(connection: &Connection, target: MessageId) -> Result<Vec<Relation>> {
    let mut statement = connection.prepare_cached(
        "SELECT log, sequence, relations.kind, relations.room FROM relations JOIN messages ON id = message
         WHERE target_log = ? AND target_sequence = ? ORDER BY message",
    )?;
    let decode_relation = |row: &Row<'_>| {
        Ok(Relation {
            message: decode_id(row)?,
            kind: decode_kind(row, 2)?,
            room: RoomId(row.get::<_, i64>(3)? as u64),
        })
    };
    statement.query_map(params![encode_log(target.log), target.sequence], decode_relation)?.collect()
}

pub(crate) fn put_acknowledgement(
    connection: &Connection,
    room: RoomId,
    target: MessageId,
    StoredAcknowledgement { entry, carrier, is_confirmed }: &StoredAcknowledgement,
) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "INSERT INTO acknowledgements SELECT NULL, ?1, ?2, ?3, ?4, ?5, ?6, id, ?7 FROM messages WHERE log = ?8 AND sequence = ?9
         ON CONFLICT DO UPDATE SET is_confirmed = 1 WHERE ?7",
    )?;
    let parameters = params![
        encode_log(target.log),
        target.sequence,
        room.0 as i64,
        entry.server.0,
        entry.user,
        entry.sent_minute,
        is_confirmed,
        encode_log(carrier.log),
        carrier.sequence,
    ];
    statement.execute(parameters).map(drop)
}

/// Reads a row that has the columns `server`, `user` and `sent_minute` from index 2 on.
fn decode_entry(row: &Row<'_>) -> Result<Acknowledgement> {
    Ok(Acknowledgement { server: ServerId(row.get(2)?), user: row.get(3)?, sent_minute: row.get(4)? })
}

/// Returns the acknowledgements of the message `target` of `room`, in order of arrival.
pub fn list_acknowledgements(
    connection: &Connection,
    room: RoomId,
    target: MessageId,
) -> Result<Vec<StoredAcknowledgement>> {
    let mut statement = connection.prepare_cached(
        "SELECT log, sequence, server, entry.user, entry.sent_minute, is_confirmed
         FROM acknowledgements AS entry JOIN messages ON messages.id = carrier
         WHERE target_log = ? AND target_sequence = ? AND entry.room = ? ORDER BY entry.id",
    )?;
    let decode_stored = |row: &Row<'_>| {
        Ok(StoredAcknowledgement { entry: decode_entry(row)?, carrier: decode_id(row)?, is_confirmed: row.get(5)? })
    };
    statement.query_map(params![encode_log(target.log), target.sequence, room.0 as i64], decode_stored)?.collect()
}
