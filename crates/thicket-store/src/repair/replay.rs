//! Tells the protocol what a repair has lost.

use rusqlite::{Connection, Result, params};
use thicket_core::{Instant, MessageId, MessageKind, Node, StorageError};

use super::lost_messages::{list_unreported_losses, mark_losses_reported};
use crate::SqliteStorage;
use crate::rows::{decode_log, encode_kind};

const BATCH_MESSAGE_COUNT: u32 = 1000;

/// Makes `node` stop vouching for the messages that a repair lost and fetch them again, and derive again what else it lost. It must
/// not answer a neighbour until this has succeeded.
pub fn report_repair(node: &mut Node<SqliteStorage>, now: Instant) -> Result<(), StorageError> {
    // A stopped node would ignore the report. It starts again in a commit.
    node.commit(now)?;
    let losses = node.get_storage_mut().read(list_unreported_losses)?;
    if !losses.is_empty() {
        losses.into_iter().for_each(|(log, sequences)| node.report_damage(now, log, sequences));
        node.commit(now)?;
        node.get_storage_mut().write(mark_losses_reported)?;
    }
    while node.get_storage_mut().read(needs_replay)? {
        let messages = node.get_storage_mut().write(take_replay_batch)?;
        messages.into_iter().for_each(|(id, is_released)| node.replay_message(now, id, is_released));
        node.commit(now)?;
    }
    node.commit(now)
}

/// Removes the next messages from the queue, and returns each with whether it is to be released to the timeline again.
/// The result is empty at the end.
fn take_replay_batch(connection: &Connection) -> Result<Vec<(MessageId, bool)>> {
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

fn needs_replay(connection: &Connection) -> Result<bool> {
    connection.query_row("SELECT replay_start NOT NULL FROM recovery", [], |row| row.get(0))
}
