//! The stored messages that the protocol has to process again, because a repair has lost what it derived from them.

use rusqlite::{Connection, Result, params};
use thicket_core::{MessageId, MessageKind};

use crate::rows::{decode_log, encode_kind};

const BATCH_MESSAGE_COUNT: u32 = 1000;

/// Removes the next messages from the queue, and returns each with whether it is to be released to the timeline again.
/// The result is empty at the end.
pub fn take_replay_batch(connection: &Connection) -> Result<Vec<(MessageId, bool)>> {
    let mut statement = connection.prepare(
        "SELECT messages.id, log, sequence, timeline_position NOT NULL OR replays_unshown FROM recovery, messages
         WHERE messages.id >= replay_start AND (kind NOT IN (?, ?) OR replays_unshown AND timeline_position ISNULL)
         ORDER BY messages.id LIMIT ?",
    )?;
    let parameters = params![encode_kind(MessageKind::Text), encode_kind(MessageKind::Lineage), BATCH_MESSAGE_COUNT];
    let rows: Vec<(i64, i64, u32, bool)> =
        statement.query_map(parameters, |row| row.try_into())?.collect::<Result<_>>()?;
    let sql = "UPDATE recovery SET replay_start = ?1, replays_unshown = replays_unshown AND ?1 NOT NULL";
    connection.execute(sql, [rows.last().map(|row| row.0 + 1)])?;
    Ok(Vec::from_iter(
        rows.into_iter()
            .map(|(_, log, sequence, is_released)| (MessageId { log: decode_log(log), sequence }, is_released)),
    ))
}

pub fn needs_replay(connection: &Connection) -> Result<bool> {
    connection.query_row("SELECT replay_start NOT NULL FROM recovery", [], |row| row.get(0))
}
