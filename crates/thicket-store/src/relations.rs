//! The index of the messages that refer to another one, and the acknowledgements that they carry.

use rusqlite::{Connection, OptionalExtension, Params, Result, Row, params};
use thicket_core::{
    Acknowledgement, AcknowledgementState, MessageId, Order, Relation, RoomId, ServerId, StoredAcknowledgement,
};

use crate::rows::{decode_kind, decode_log, encode_kind, encode_log};

/// Reads a log from `column`, and a sequence number from the next one.
fn decode_id(row: &Row<'_>, column: usize) -> Result<MessageId> {
    Ok(MessageId { log: decode_log(row.get(column)?), sequence: row.get(column + 1)? })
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
            message: decode_id(row, 0)?,
            kind: decode_kind(row, 2)?,
            room: RoomId(row.get::<_, i64>(3)? as u64),
        })
    };
    statement.query_map(params![encode_log(target.log), target.sequence], decode_relation)?.collect()
}

/// Returns the target by which the message `id` is indexed. A tombstone no longer names it.
pub fn find_target(connection: &Connection, id: MessageId) -> Result<Option<MessageId>> {
    let mut statement = connection.prepare_cached(
        "SELECT target_log, target_sequence FROM relations JOIN messages ON id = message WHERE log = ? AND sequence = ?",
    )?;
    statement.query_row(params![encode_log(id.log), id.sequence], |row| decode_id(row, 0)).optional()
}

pub(crate) fn put_acknowledgement(connection: &Connection, order: Order, stored: &StoredAcknowledgement) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "INSERT INTO acknowledgements SELECT NULL, ?1, ?2, ?3, ?4, ?5, ?6, id, ?7 FROM messages WHERE log = ?8 AND sequence = ?9
         ON CONFLICT DO UPDATE SET state = ?7 WHERE state < ?7",
    )?;
    let StoredAcknowledgement { entry, carrier, state } = stored;
    let parameters = params![
        encode_log(order.id.log),
        order.id.sequence,
        order.room.0 as i64,
        entry.server.0,
        entry.user,
        entry.sent_minute,
        *state as u8,
        encode_log(carrier.log),
        carrier.sequence,
    ];
    statement.execute(parameters).map(drop)
}

/// Returns the acknowledgements that the SQL in `condition` selects, by order and then in order of arrival.
fn query_acknowledgements(
    connection: &Connection,
    condition: &str,
    parameters: impl Params,
) -> Result<Vec<(Order, StoredAcknowledgement)>> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT log, sequence, target_log, target_sequence, entry.room, server, entry.user, entry.sent_minute, state
         FROM acknowledgements AS entry JOIN messages ON messages.id = carrier WHERE {condition} ORDER BY +entry.id"
    ))?;
    let decode_row = |row: &Row<'_>| {
        let order = Order { id: decode_id(row, 2)?, room: RoomId(row.get::<_, i64>(4)? as u64) };
        let entry = Acknowledgement { server: ServerId(row.get(5)?), user: row.get(6)?, sent_minute: row.get(7)? };
        let state = match row.get(8)? {
            0 => AcknowledgementState::Pending,
            1 => AcknowledgementState::Delegated,
            2 => AcknowledgementState::Forwarded,
            _ => AcknowledgementState::Confirmed,
        };
        Ok((order, StoredAcknowledgement { entry, carrier: decode_id(row, 0)?, state }))
    };
    let mut rows = statement.query_map(parameters, decode_row)?.collect::<Result<Vec<_>>>()?;
    rows.sort_by_key(|(order, _)| *order);
    Ok(rows)
}

/// Returns the acknowledgements of `order`, in order of arrival.
pub fn list_acknowledgements(connection: &Connection, order: Order) -> Result<Vec<StoredAcknowledgement>> {
    let parameters = params![encode_log(order.id.log), order.id.sequence, order.room.0 as i64];
    let rows =
        query_acknowledgements(connection, "target_log = ? AND target_sequence = ? AND entry.room = ?", parameters)?;
    Ok(rows.into_iter().map(|(_, stored)| stored).collect())
}

pub(crate) fn list_acknowledgements_by_state(
    connection: &Connection,
    state: AcknowledgementState,
) -> Result<Vec<(Order, StoredAcknowledgement)>> {
    // SQLite chooses the partial index only for a literal.
    query_acknowledgements(connection, &format!("state = {}", state as u8), [])
}

/// Returns the acknowledgements that arrived first in the message `carrier`.
pub fn list_carried_acknowledgements(
    connection: &Connection,
    carrier: MessageId,
) -> Result<Vec<(Order, StoredAcknowledgement)>> {
    query_acknowledgements(connection, "log = ? AND sequence = ?", params![encode_log(carrier.log), carrier.sequence])
}

/// Returns how many servers are known to have acknowledged `order`, and which users of `server`.
pub fn summarize_acknowledgements(
    connection: &Connection,
    order: Order,
    server: ServerId,
) -> Result<(u32, Vec<String>)> {
    let parameters = params![encode_log(order.id.log), order.id.sequence, order.room.0 as i64, server.0];
    let server_count = connection
        .prepare_cached(
            "SELECT count(DISTINCT server) FROM acknowledgements WHERE target_log = ? AND target_sequence = ? AND room = ?",
        )?
        .query_row(&parameters[..3], |row| row.get(0))?;
    if server_count == 0 {
        return Ok((0, Vec::new()));
    }
    let mut statement = connection.prepare_cached(
        "SELECT user FROM acknowledgements WHERE target_log = ? AND target_sequence = ? AND room = ? AND server = ?",
    )?;
    Ok((server_count, statement.query_map(parameters, |row| row.get(0))?.collect::<Result<_>>()?))
}
