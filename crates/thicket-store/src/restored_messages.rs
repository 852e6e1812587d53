//! Queues the other servers' messages that a backup lacks. The database that it replaces may have their only copy.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rusqlite::{Connection, Error, OptionalExtension, Result, Row};
use thicket_core::directory::{Roster, load_room_table};
use thicket_core::{LogId, Message, MessageId, MessageKind, ReplacedLogs, ServerId, StateSnapshot};

use crate::carry_over::list_discarded_tombstones;
use crate::client::rooms::load_directory_entries;
use crate::error::{create_damage_error, is_system_error};
use crate::integrity::digests::is_outdated;
use crate::rows::{MESSAGE_COLUMNS, decode_id, decode_wire_message, encode_log};
use crate::storage::{insert_message_row, parse_archive_key};
use crate::timeline::{get_cursor, get_last_position, is_cursor_valid};

pub(crate) const QUEUE_TABLE: &str = "restored_messages";

fn read_state(connection: &Connection) -> Result<StateSnapshot> {
    let mut snapshot = StateSnapshot { entries: Vec::new(), archived_logs: Vec::new() };
    for entry in connection.prepare("SELECT key, value FROM state")?.query_map([], |row| row.try_into())? {
        let (key, value): (Vec<u8>, Vec<u8>) = entry?;
        match parse_archive_key(&key) {
            Some(log) => snapshot.archived_logs.push((log, value)),
            None => snapshot.entries.push((key, value)),
        }
    }
    Ok(snapshot)
}

/// Its methods fail only if `restored` does.
struct MessageCopy<'a> {
    replaced: &'a Connection,
    restored: &'a Connection,
    server: ServerId,
    logs: ReplacedLogs,
    /// `None` if they are unknown, so that no tombstone is copied.
    discarded_tombstones: Option<BTreeSet<MessageId>>,
    /// The first query of `replaced` that has failed for another cause than damage.
    system_error: Option<Error>,
}

impl MessageCopy<'_> {
    /// Returns `None` if the `result` of a query of `replaced` is an error.
    fn accept_result<T>(&mut self, result: Result<T>) -> Option<T> {
        result
            .map_err(|cause| self.system_error = self.system_error.take().or(Some(cause).filter(is_system_error)))
            .ok()
    }

    fn is_missing(&self, id: MessageId) -> Result<bool> {
        let mut statement = self.restored.prepare_cached(
            "SELECT 1 FROM messages WHERE log = ?1 AND sequence = ?2
             UNION ALL SELECT 1 FROM restored_messages WHERE log = ?1 AND sequence = ?2",
        )?;
        Ok(id.log.origin != self.server && !statement.exists((encode_log(id.log), id.sequence))?)
    }

    fn has_expired(&self, message: &Message) -> Result<bool> {
        let mut statement = self.restored.prepare_cached("SELECT 1 FROM log_ends WHERE log = ? AND expired_end > ?")?;
        Ok(message.kind.expires() && statement.exists((encode_log(message.id.log), message.id.sequence))?)
    }

    /// `result` is that of reading message `id`.
    fn queue_message(&mut self, id: MessageId, result: Result<Message>) -> Result<()> {
        let message = self.accept_result(result).filter(|message| {
            message.id == id
                && (message.kind != MessageKind::TOMBSTONE
                    || self.discarded_tombstones.as_ref().is_some_and(|ids| !ids.contains(&id)))
        });
        match message {
            Some(message) if self.has_expired(&message)? => {}
            Some(message) => _ = insert_message_row(self.restored, QUEUE_TABLE, &message)?,
            None => self.logs.exclude_message(id),
        }
        Ok(())
    }

    /// Queues each missing message among the rows of `sql`, which start with its ID. Returns whether it has read them all.
    fn copy_rows(&mut self, sql: &str, read_message: impl Fn(&Row<'_>) -> Result<Message>) -> Result<bool> {
        let Some(mut statement) = self.accept_result(self.replaced.prepare(sql)) else { return Ok(false) };
        let mut rows = statement.raw_query();
        loop {
            match self.accept_result(rows.next().and_then(|row| row.map(|row| Ok((decode_id(row)?, row))).transpose()))
            {
                Some(Some((id, row))) if self.is_missing(id)? => self.queue_message(id, read_message(row))?,
                Some(Some(_)) => {}
                end => return Ok(end.is_some()),
            }
        }
    }

    /// Returns whether each message of `table` is stored, queued, or excluded from the complete ranges.
    fn copy_table(&mut self, table: &str) -> Result<bool> {
        let (replaced, selection) = (self.replaced, format!("SELECT {MESSAGE_COLUMNS} FROM {table} AS messages"));
        if self.copy_rows(&format!("{selection} NOT INDEXED"), decode_wire_message)? {
            return Ok(self.accept_result(is_outdated(replaced, table)) == Some(false));
        }
        // The index leads to the rows after a damaged page, and names those in it.
        self.copy_rows(&format!("SELECT log, sequence, id FROM {table} INDEXED BY {table}_by_log"), |row| {
            let mut statement = replaced.prepare_cached(&format!("{selection} WHERE id = ?"))?;
            statement.query_row([row.get::<_, i64>(2)?], decode_wire_message)
        })
    }
}

/// Returns `None` if the state of `replaced` is outdated, and may lack the placement of a log.
fn compare_states(replaced: &Connection, backup: StateSnapshot, server: ServerId) -> Result<Option<ReplacedLogs>> {
    let entries = match load_directory_entries(replaced) {
        Err(cause) if is_system_error(&cause) => return Err(cause),
        result => result.ok().filter(|_| is_outdated(replaced, "directory") == Ok(false)),
    };
    let table = entries.and_then(|entries| load_room_table(server, &Roster::default(), entries).ok());
    let rooms = table.map(|table| Vec::from_iter(table.list_interrupted_rooms()));
    let logs = ReplacedLogs::compare_states(server, read_state(replaced)?, backup, rooms.as_deref());
    let logs = logs.map_err(|error| create_damage_error(error.to_string()))?;
    Ok((!is_outdated(replaced, "state")?).then_some(logs))
}

/// Queues the readable messages of origins other than `server`. Returns the first error, other than damage, of a query of
/// `replaced`, and fails only if `restored` does.
pub(crate) fn queue_messages(replaced: &Connection, restored: &Connection, server: ServerId) -> Result<Option<Error>> {
    let (logs, discarded_tombstones, system_error) = Default::default();
    let mut copy = MessageCopy { replaced, restored, server, logs, discarded_tombstones, system_error };
    copy.logs =
        copy.accept_result(compare_states(replaced, read_state(restored)?, server)).flatten().unwrap_or_default();
    copy.discarded_tombstones = copy.accept_result(list_discarded_tombstones(replaced, server));
    // Any other database may have passed the logs without some of the backup's rooms.
    let cursor = get_cursor(restored, get_last_position(restored)?)?;
    let mut is_complete = copy.accept_result(is_cursor_valid(replaced, cursor)) == Some(true);
    for table in ["messages", QUEUE_TABLE] {
        is_complete &= copy.copy_table(table)?;
    }
    is_complete &= copy.copy_rows("SELECT log, sequence FROM lost_messages", |_| Err(Error::QueryReturnedNoRows))?;
    if !is_complete {
        copy.logs.forget_complete_ranges();
    }
    store_logs(restored, &copy.logs).map(|()| copy.system_error)
}

fn store_logs(connection: &Connection, logs: &ReplacedLogs) -> Result<()> {
    connection.execute("REPLACE INTO state VALUES (?, ?)", [ReplacedLogs::get_key(), logs.encode()]).map(drop)
}

/// Follows a repair that may have lost stored or queued messages.
pub(crate) fn forget_complete_ranges(connection: &Connection) -> Result<()> {
    let sql = "SELECT value FROM state WHERE key = ?";
    let value: Option<Vec<u8>> = connection.query_row(sql, [ReplacedLogs::get_key()], |row| row.get(0)).optional()?;
    let Some(mut logs) = value.as_deref().map(ReplacedLogs::decode) else { return Ok(()) };
    logs.forget_complete_ranges();
    store_logs(connection, &logs)
}

/// See [`Storage::take_restored_message`](thicket_core::Storage::take_restored_message).
pub(crate) fn take_message(connection: &Connection) -> Result<Option<Message>> {
    let sql = format!("SELECT {MESSAGE_COLUMNS} FROM restored_messages AS messages ORDER BY id LIMIT 1");
    let message = connection.prepare_cached(&sql)?.query_row([], decode_wire_message).optional()?;
    let sql = "DELETE FROM restored_messages WHERE id = (SELECT min(id) FROM restored_messages)";
    connection.prepare_cached(sql)?.execute([]).map(|_| message)
}

/// See [`Storage::find_restored_message`](thicket_core::Storage::find_restored_message).
pub(crate) fn find_message(connection: &Connection, logs: RangeInclusive<LogId>) -> Result<Option<MessageId>> {
    let sql = "SELECT log, sequence FROM restored_messages WHERE log BETWEEN ? AND ? ORDER BY log, sequence LIMIT 1";
    connection.prepare_cached(sql)?.query_row([*logs.start(), *logs.end()].map(encode_log), decode_id).optional()
}
