//! What a restored backup takes from the database that it replaces.

use std::collections::BTreeSet;

use rusqlite::{Connection, Result};
use thicket_core::{ServerId, get_followed_rooms_key, parse_log_state_key};

use crate::client::rooms::carry_over_rooms;
use crate::list_roster_payloads;
use crate::recovery;
use crate::rows::encode_log;
use crate::storage::parse_archive_key;
use crate::table_copy::TableCopy;

/// The tables whose rows in a later state supersede all those of the backup. The triggers of each change the later ones.
const REPLACED_TABLES: [&str; 6] =
    ["tokens", "room_members", "ended_memberships", "room_requests", "access_version", "access_history"];
/// The tables whose rows in a later state supersede those of the backup with the same key.
const MERGED_TABLES: [&str; 5] = ["users", "account_data", "sent_messages", "repeated_keys", "expected_logs"];

/// Returns whether `replaced` is a later state of `restored`, so that its accounts were kept.
pub(crate) fn carry_over_state(replaced: &Connection, restored: &Connection, server: ServerId) -> Result<bool> {
    recovery::keep_roster_updates(restored, &list_roster_payloads(replaced)?)?;
    if recovery::needs_loss_notice(replaced)? {
        recovery::request_loss_notice(restored)?;
    }
    let sql = "SELECT version, tag FROM access_history ORDER BY version DESC";
    let last_change: (i64, i64) = restored.query_row(sql, [], |row| row.try_into())?;
    let is_later =
        replaced.prepare("SELECT 1 FROM access_history WHERE version >= ? AND tag = ?")?.exists(last_change)?
            && (last_change.1 != 0 || has_common_past(replaced, restored)?);
    if is_later {
        copy_accounts(replaced, restored)?;
        copy_protocol_state(replaced, restored, server)?;
        let sql = "UPDATE recovery SET expects_rollback = 1, knows_lost_logs = NOT ?, has_sent_loss_notice = 0";
        restored.execute(sql, [recovery::expects_any_log(replaced)?])?;
    } else {
        copy_restrictions(replaced, restored)?;
    }
    carry_over_rooms(Some(replaced), restored)?;
    Ok(is_later)
}

/// Every database of the first release has the tag 0, so only its other random values tell it from one that was created after
/// a lost disk: the tags of its timeline, its tokens and the salts of its passwords.
fn has_common_past(replaced: &Connection, restored: &Connection) -> Result<bool> {
    let sql = "SELECT CAST(tag AS TEXT) FROM timeline_epochs UNION SELECT password_hash FROM users WHERE password_hash NOT NULL
               UNION SELECT hex(hash) FROM tokens";
    let list_values = |connection: &Connection| -> Result<BTreeSet<String>> {
        connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
    };
    Ok(!list_values(replaced)?.is_disjoint(&list_values(restored)?))
}

fn copy_accounts(replaced: &Connection, restored: &Connection) -> Result<()> {
    for table in MERGED_TABLES.into_iter().chain(REPLACED_TABLES) {
        if REPLACED_TABLES.contains(&table) {
            restored.execute(&format!("DELETE FROM {table}"), [])?;
        }
        TableCopy::new(replaced, restored, table)?.copy_all_rows()?;
    }
    Ok(())
}

/// Keeps the operator's choice of urgent-only rooms, and records which own logs the neighbours may return.
fn copy_protocol_state(replaced: &Connection, restored: &Connection, server: ServerId) -> Result<()> {
    let progress =
        TableCopy::new(replaced, restored, "state")?.copy_rows("WHERE key = ?", [get_followed_rooms_key()])?;
    progress.source_error.map_or(Ok(()), Err)?;
    for key in replaced.prepare("SELECT key FROM state")?.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
        let key = key?;
        if let Some(log) =
            parse_log_state_key(&key).or_else(|| parse_archive_key(&key)).filter(|log| log.origin == server)
        {
            restored.execute("INSERT OR IGNORE INTO expected_logs VALUES (?)", [encode_log(log)])?;
        }
    }
    Ok(())
}

/// Neither database has all changes of the other, so what either has taken away stays away.
fn copy_restrictions(replaced: &Connection, restored: &Connection) -> Result<()> {
    for name in
        replaced.prepare("SELECT name FROM users WHERE is_disabled")?.query_map([], |row| row.get::<_, String>(0))?
    {
        restored.execute("UPDATE users SET is_disabled = 1 WHERE name = ?", [name?])?;
    }
    TableCopy::new(replaced, restored, "ended_memberships")?.copy_all_rows()?;
    restored
        .execute("DELETE FROM room_members WHERE (user, room, revision) IN (SELECT * FROM ended_memberships)", [])?;
    let mut statement = replaced.prepare("SELECT user, room FROM room_requests WHERE action = 'leave' ORDER BY id")?;
    for request in statement.query_map([], |row| <(String, i64)>::try_from(row))? {
        restored.execute("INSERT INTO room_requests (action, user, room) VALUES ('leave', ?, ?)", request?)?;
    }
    Ok(())
}
