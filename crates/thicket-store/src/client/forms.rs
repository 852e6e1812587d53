//! The stored definitions, answers and reminders of forms.

use std::ops::RangeInclusive;

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use thicket_core::{Delivery, Draft, LogId, Message, MessageId, MessageKind, ServerId};

use crate::rows::{
    MESSAGE_COLUMN_COUNT, MESSAGE_COLUMNS, decode_delivery, decode_message, decode_wire_message, encode_kind,
    encode_log, update_message,
};

/// The first bytes of a payload, by which the messages are indexed.
pub type PayloadPrefix = [u8; 5];
pub const ALL_PREFIXES: RangeInclusive<PayloadPrefix> = [0; 5]..=[u8::MAX; 5];

/// The messages that a client of this server has sent, and that are still held, follow the timeline from this position on.
const FIRST_HELD_POSITION: i64 = 1 << 62;
/// Selects the kind `?1` with a prefix from `?2` to `?3`. SQLite uses a partial index only if the query repeats its condition.
const CONDITION: &str =
    "kind IN (28, 29, 154) AND user != '' AND kind = ?1 AND substr(payload, 1, 5) BETWEEN ?2 AND ?3";

pub struct FormRow {
    /// An answer is plaintext.
    pub message: Message,
    pub position: u64,
    pub delivery: Delivery,
}

/// Returns the messages of `kind` with one of `prefixes`, from `origin` or else from any server, in any order.
pub fn list_messages(
    connection: &Connection,
    kind: MessageKind,
    prefixes: RangeInclusive<PayloadPrefix>,
    origin: Option<ServerId>,
) -> Result<Vec<FormRow>> {
    select_messages(connection, kind, prefixes, origin, None)
}

/// Returns the shown answers with one of `prefixes` that follow the timeline position `after` and have no decoded text.
pub fn list_undecoded_answers(
    connection: &Connection,
    prefixes: RangeInclusive<PayloadPrefix>,
    after: u64,
) -> Result<Vec<FormRow>> {
    select_messages(connection, MessageKind::FORM_ANSWER, prefixes, None, Some(after as i64))
}

/// Does nothing unless the answer `id` is still at `position`. The text is deleted with that row of the timeline.
pub fn insert_decoded_text(connection: &Connection, id: MessageId, position: u64, text: &str) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO decoded_bodies
               SELECT timeline_position, ? FROM messages WHERE log = ? AND sequence = ? AND timeline_position = ?";
    connection.prepare_cached(sql)?.execute(params![text, encode_log(id.log), id.sequence, position as i64]).map(drop)
}

fn select_messages(
    connection: &Connection,
    kind: MessageKind,
    prefixes: RangeInclusive<PayloadPrefix>,
    origin: Option<ServerId>,
    undecoded_after: Option<i64>,
) -> Result<Vec<FormRow>> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT {MESSAGE_COLUMNS}, ifnull(timeline_position, {FIRST_HELD_POSITION} + id),
             ifnull((SELECT delivery FROM timeline WHERE position = timeline_position), 0)
         FROM messages INDEXED BY form_messages WHERE {CONDITION} AND log BETWEEN ?4 AND ?5 AND (timeline_position NOT NULL
             OR EXISTS (SELECT 1 FROM sent_messages WHERE log = messages.log AND sequence = messages.sequence))
             AND (?6 IS NULL OR timeline_position > ?6 AND NOT EXISTS (SELECT 1 FROM decoded_bodies WHERE position = timeline_position))"
    ))?;
    let [first_log, last_log] = [(0, 0), (u16::MAX, u32::MAX)]
        .map(|(index, incarnation)| encode_log(LogId { origin: origin.unwrap_or(ServerId(index)), incarnation }));
    let decode_row = |row: &Row<'_>| {
        let position = row.get::<_, i64>(MESSAGE_COLUMN_COUNT)? as u64;
        Ok(FormRow {
            message: decode_message(row)?,
            position,
            delivery: decode_delivery(row, MESSAGE_COLUMN_COUNT + 1)?,
        })
    };
    let parameters = params![encode_kind(kind), prefixes.start(), prefixes.end(), first_log, last_log, undecoded_after];
    statement.query_map(parameters, decode_row)?.collect()
}

pub fn find_message(connection: &Connection, id: MessageId) -> Result<Option<Message>> {
    let mut statement =
        connection.prepare_cached(&format!("SELECT {MESSAGE_COLUMNS} FROM messages WHERE log = ? AND sequence = ?"))?;
    statement.query_row(params![encode_log(id.log), id.sequence], decode_message).optional()
}

/// Makes the new answer `id` read as `draft` at once. After a start it may be held for minutes, and its sender must see it meanwhile.
pub fn store_own_plaintext(connection: &Connection, id: MessageId, draft: &Draft) -> Result<()> {
    let sql = format!("SELECT {MESSAGE_COLUMNS}, id FROM messages WHERE log = ? AND sequence = ?");
    let decode_row = |row: &Row<'_>| Ok((decode_wire_message(row)?, row.get(MESSAGE_COLUMN_COUNT)?));
    let (encrypted, row_id) =
        connection.prepare_cached(&sql)?.query_row(params![encode_log(id.log), id.sequence], decode_row)?;
    let plaintext = Message { user: draft.user.clone(), payload: draft.payload.clone(), ..encrypted.clone() };
    update_message(connection, row_id, &plaintext, Some(&encrypted))
}

/// Differs after a change to the result of [`list_messages`]. It is the number of rows and the sum of their positions.
pub type Fingerprint = (i64, i64);

/// Reads only the index. Takes the arguments of [`list_messages`].
pub fn compute_fingerprint(
    connection: &Connection,
    kind: MessageKind,
    prefixes: RangeInclusive<PayloadPrefix>,
) -> Result<Fingerprint> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT count(*), ifnull(sum(ifnull(timeline_position, -id)), 0) FROM messages INDEXED BY form_messages WHERE {CONDITION}"
    ))?;
    statement.query_row(params![encode_kind(kind), prefixes.start(), prefixes.end()], |row| row.try_into())
}

/// Returns the lowest and the highest of `prefixes` that an answer has.
pub fn find_answered_range(
    connection: &Connection,
    prefixes: RangeInclusive<PayloadPrefix>,
) -> Result<Option<[PayloadPrefix; 2]>> {
    let select = |order| {
        format!(
            "(SELECT substr(payload, 1, 5) FROM messages INDEXED BY form_messages WHERE {CONDITION} ORDER BY 1 {order} LIMIT 1)"
        )
    };
    let mut statement = connection.prepare_cached(&format!("SELECT {}, {}", select("ASC"), select("DESC")))?;
    let parameters = params![encode_kind(MessageKind::FORM_ANSWER), prefixes.start(), prefixes.end()];
    let (first, last): (Option<Vec<u8>>, Option<Vec<u8>>) = statement.query_row(parameters, |row| row.try_into())?;
    Ok(first.zip(last).and_then(|(first, last)| Some([first.try_into().ok()?, last.try_into().ok()?])))
}
