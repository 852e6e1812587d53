//! Keeps a database that has gone back in time from returning access that was taken away.

use rusqlite::{Connection, Result};

use crate::client::accounts::{advance_access_version, get_access_version};
use crate::client::rooms::carry_over_rooms;
use crate::list_roster_payloads;
use crate::repair::RepairReport;
use crate::table_copy::TableCopy;

/// The tables whose rows in a replaced database supersede all those of the backup.
const REPLACED_TABLES: [&str; 4] = ["tokens", "room_members", "room_requests", "access_version"];
/// The tables whose rows in a replaced database supersede those of the backup with the same key.
const MERGED_TABLES: [&str; 3] = ["users", "account_data", "sent_messages"];

/// Gives a new database its ID. It may stand in for a lost disk.
pub(crate) fn initialize_database(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET database_id = random(), expects_rollback = 1", []).map(drop)
}

pub(crate) fn begin_recovery(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET expects_rollback = 1", []).map(drop)
}

/// Returns whether the database was created, restored or repaired, and its server has not caught up since.
pub fn is_recovering(connection: &Connection) -> Result<bool> {
    connection.prepare_cached("SELECT expects_rollback FROM recovery")?.query_row([], |row| row.get(0))
}

/// Records that the server has caught up. The idempotency keys of discarded messages are deleted, so that a retry
/// saves the message again.
pub fn finish_recovery(connection: &Connection) -> Result<()> {
    connection.execute_batch(
        "UPDATE recovery SET expects_rollback = 0;
         DELETE FROM sent_messages AS sent WHERE NOT is_forwarded
             AND NOT EXISTS (SELECT 1 FROM messages WHERE log = sent.log AND sequence = sent.sequence)",
    )
}

/// Handles a neighbour's proof that the server once had a later state. Returns the number of revoked tokens, or `None`
/// if the rollback was expected.
pub fn handle_rollback(connection: &Connection) -> Result<Option<usize>> {
    if is_recovering(connection)? { Ok(None) } else { revoke_all_tokens(connection).map(Some) }
}

pub(crate) fn revoke_all_tokens(connection: &Connection) -> Result<usize> {
    advance_access_version(connection)?;
    connection.execute("DELETE FROM tokens", [])
}

pub(crate) fn keep_roster_updates(connection: &Connection, payloads: Vec<Vec<u8>>) -> Result<()> {
    let mut insertion = connection.prepare("INSERT OR IGNORE INTO restored_roster_updates VALUES (?)")?;
    payloads.into_iter().try_for_each(|payload| insertion.execute([payload]).map(drop))
}

/// Makes the tables of a repaired database agree with each other.
pub(crate) fn secure_repaired_database(connection: &Connection, report: &RepairReport) -> Result<()> {
    if report.incomplete_tables.contains("users") {
        // A new account must not inherit from a lost one with its name.
        for table in ["tokens", "room_members", "account_data"] {
            connection.execute(&format!("DELETE FROM {table} WHERE user NOT IN (SELECT name FROM users)"), [])?;
        }
        // These accounts are no longer a later state of those in any backup, so a restore must not keep them.
        initialize_database(connection)?;
    }
    if report.is_rolled_back {
        revoke_all_tokens(connection)?;
    }
    if report.is_rolled_back || report.incomplete_tables.contains("directory") {
        carry_over_rooms(None, connection)?;
    }
    begin_recovery(connection)
}

/// Copies the accounts, tokens, memberships, idempotency keys and roster updates of `replaced` to `restored`. Returns
/// `false`, and copies only the roster updates, unless `replaced` is a later state of the same database.
pub(crate) fn carry_over_state(replaced: &Connection, restored: &Connection) -> Result<bool> {
    keep_roster_updates(restored, list_roster_payloads(replaced)?)?;
    let get_id = |connection: &Connection| -> Result<i64> {
        connection.query_row("SELECT database_id FROM recovery", [], |row| row.get(0))
    };
    if get_id(replaced)? != get_id(restored)? || get_access_version(replaced)? < get_access_version(restored)? {
        return Ok(false);
    }
    for table in MERGED_TABLES.into_iter().chain(REPLACED_TABLES) {
        if REPLACED_TABLES.contains(&table) {
            restored.execute(&format!("DELETE FROM {table}"), [])?;
        }
        TableCopy::new(replaced, restored, table)?.copy_all_rows()?;
    }
    carry_over_rooms(Some(replaced), restored)?;
    Ok(true)
}
