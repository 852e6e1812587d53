//! What a restored backup takes from the database that it replaces.

use std::collections::BTreeSet;

use rusqlite::{Connection, Result};
use thicket_core::{MessageId, MessageKind, ServerId, get_followed_rooms_key, parse_log_state_key};

use crate::client::accounts::advance_access_version;
use crate::client::alerts::{copy_shown_ranges, copy_unread_alerts, limit_refill};
use crate::client::messages::insert_indexed_key;
use crate::client::rooms::carry_over_rooms;
use crate::error::is_system_error;
use crate::integrity::ChangeCount;
use crate::integrity::digests::{ACCESS_TABLES, is_outdated};
use crate::list_roster_payloads;
use crate::recovery;
use crate::repair::request_state_repair;
use crate::retention::delete_text;
use crate::rows::{MESSAGE_COLUMNS, decode_id, decode_log, decode_wire_message, encode_kind, encode_log};
use crate::storage::parse_archive_key;
use crate::table_copy::TableCopy;
use crate::tombstones::replace_message;

/// The tables whose rows in a later state supersede all those of the backup. The triggers of each change the later ones.
const REPLACED_TABLES: [&str; 6] =
    ["tokens", "room_members", "ended_memberships", "room_requests", "access_version", "access_history"];
/// The tables whose rows in a later state supersede those of the backup with the same key.
const MERGED_TABLES: [&str; 6] =
    ["started_logs", "account_data", "sent_messages", "delivery_answers", "repeated_keys", "expected_logs"];

/// Runs `step`, or undoes it and returns `None` if the replaced database is too damaged for it. Fails if the disk does.
fn try_step<T>(restored: &Connection, step: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    restored.execute_batch("SAVEPOINT step")?;
    match step() {
        Ok(value) => restored.execute_batch("RELEASE step").map(|()| Some(value)),
        Err(cause) if is_system_error(&cause) => Err(cause),
        Err(_) => restored.execute_batch("ROLLBACK TO step; RELEASE step").map(|()| None),
    }
}

/// Returns whether `replaced` is a later state of `restored`, so that its accounts were kept. Damage is the usual reason for a
/// restore, so a damaged table costs only what depends on it.
pub(crate) fn carry_over_state(replaced: &Connection, restored: &Connection, server: ServerId) -> Result<bool> {
    let is_older = try_step(restored, || is_older_than_backup(replaced, restored))? == Some(true);
    recovery::forget_started_logs(restored)?;
    try_step(restored, || crate::files::copy_kept_files(replaced, restored))?;
    try_step(restored, || delete_expired_text(replaced, restored))?;
    try_step(restored, || delete_withdrawn_text(replaced, restored, server))?;
    try_step(restored, || recovery::keep_roster_updates(restored, &list_roster_payloads(replaced)?))?;
    if try_step(restored, || recovery::needs_loss_notice(replaced))? != Some(false) {
        recovery::request_loss_notice(restored)?;
    }
    let has_accounts = !is_older && try_step(restored, || copy_later_accounts(replaced, restored))? == Some(true);
    if has_accounts {
        try_step(restored, || recovery::infer_started_log(replaced, server))?;
        for table in MERGED_TABLES {
            // The rows before any damage are kept.
            match TableCopy::new(replaced, restored, table)?.copy_rows("", [])?.source_error {
                Some(cause) if is_system_error(&cause) => return Err(cause),
                Some(_) if table == "sent_messages" => {
                    try_step(restored, || copy_indexed_keys(replaced, restored))?;
                    recovery::mark_keys_lost(restored)?
                }
                _ => {}
            }
        }
        if try_step(restored, || recovery::has_any_lost_key(replaced))? != Some(false) {
            recovery::mark_keys_lost(restored)?;
        }
        try_step(restored, || copy_followed_rooms(replaced, restored))?;
        let knows_lost_logs = try_step(restored, || copy_own_logs(replaced, restored, server))?;
        // Without the list of expected logs, the return of these would prove a rollback.
        if knows_lost_logs.is_none() {
            recovery::forget_started_logs(restored)?;
        }
        try_step(restored, || recovery::record_written_ends(replaced, restored))?;
        // A later backup must not take an image of `replaced` for a later state of itself.
        advance_access_version(restored)?;
        let knows_lost_logs = knows_lost_logs == Some(true);
        let sql = "UPDATE recovery SET expects_rollback = 1, knows_lost_logs = ?, has_sent_loss_notice = 0";
        restored.execute(sql, [knows_lost_logs])?;
        if try_step(restored, || copy_shown_ranges(replaced, restored))?.is_none() {
            try_step(restored, || limit_refill(replaced, restored))?;
        }
        try_step(restored, || copy_unread_alerts(replaced, restored))?;
    } else {
        try_step(restored, || copy_disabled_users(replaced, restored))?;
        try_step(restored, || copy_ended_memberships(replaced, restored))?;
    }
    // An outdated page may lack a leave.
    if try_step(restored, || carry_over_rooms(Some(replaced), restored))?.is_none()
        || is_outdated(replaced, "directory") == Ok(true)
    {
        carry_over_rooms(None, restored)?;
    }
    Ok(has_accounts)
}

/// A database of an earlier release has no change count, but its last row ID of a message never falls either.
fn is_older_than_backup(replaced: &Connection, restored: &Connection) -> Result<bool> {
    let get_last_row_id = |connection: &Connection| -> Result<i64> {
        connection.query_row("SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'messages'", [], |row| {
            row.get(0)
        })
    };
    match ChangeCount::query(replaced) {
        Ok(count) => Ok(ChangeCount::query(restored)?.exceeds(count)),
        Err(cause) if is_system_error(&cause) => Err(cause),
        Err(_) => Ok(get_last_row_id(replaced)? < get_last_row_id(restored)?),
    }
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

/// A withdrawal expires with its target, so the backup's copy of that text would be shown for another retention period.
fn delete_expired_text(replaced: &Connection, restored: &Connection) -> Result<()> {
    let mut statement = replaced.prepare("SELECT log, expired_end FROM log_ends WHERE expired_end > 0")?;
    let ends: Vec<(i64, u32)> = statement.query_map([], |row| row.try_into())?.collect::<Result<_>>()?;
    ends.iter().try_for_each(|&(log, end)| delete_text(restored, decode_log(log), end))?;
    if ends.is_empty() { Ok(()) } else { request_state_repair(restored, false) }
}

/// Reads only the index of `sent_messages`.
fn copy_indexed_keys(replaced: &Connection, restored: &Connection) -> Result<()> {
    let mut statement = replaced.prepare(
        "SELECT user, key_scope, idempotency_key, log, sequence FROM sent_messages INDEXED BY sent_messages_by_key
         WHERE idempotency_key IS NOT NULL",
    )?;
    let mut entries = statement.query_map([], |row| (0..5).map(|index| row.get(index)).collect::<Result<Vec<_>>>())?;
    entries.try_for_each(|entry| insert_indexed_key(restored, &entry?))
}

/// Starts a query with the table `withdrawn (id, will_return)`: each withdrawn message, and whether a withdrawal of it is
/// from another origin than `server` or has been forwarded.
fn build_withdrawn_clause(server: ServerId) -> String {
    let ([withdrawal, correction], ServerId(server)) =
        ([MessageKind::WITHDRAWAL, MessageKind::CORRECTION].map(encode_kind), server);
    format!(
        "WITH targets AS MATERIALIZED (
             SELECT target_log, target_sequence, max(log >> 32 != {server} OR EXISTS (
                 SELECT 1 FROM sent_messages WHERE log = messages.log AND sequence = messages.sequence AND is_forwarded)) AS will_return
             FROM relations JOIN messages ON id = message WHERE relations.kind = {withdrawal} GROUP BY target_log, target_sequence),
         withdrawn AS MATERIALIZED (
             SELECT id, will_return FROM targets JOIN messages ON log = target_log AND sequence = target_sequence
             UNION SELECT message, will_return FROM targets JOIN relations USING (target_log, target_sequence) WHERE kind = {correction})"
    )
}

/// Returns the tombstones whose withdrawals the restore discards, and the inviters' histories, which have other messages too
/// unless they are tombstones. An inviter sends those again only if it has the withdrawal.
pub(crate) fn list_discarded_tombstones(replaced: &Connection, server: ServerId) -> Result<BTreeSet<MessageId>> {
    let mut statement = replaced.prepare(&format!(
        "{} SELECT log, sequence FROM messages WHERE id IN (SELECT id FROM withdrawn GROUP BY id HAVING NOT max(will_return))
         UNION SELECT log, sequence FROM relations JOIN messages ON id = message WHERE relations.kind = ?",
        build_withdrawn_clause(server)
    ))?;
    statement.query_map([encode_kind(MessageKind::ROOM_HISTORY)], decode_id)?.collect()
}

/// Applies the tombstones whose withdrawal returns from the neighbours. If the restore discards a withdrawal, the text is valid at
/// every other server, and its user has to be able to withdraw it again. A shown tombstone without a withdrawal is from an earlier
/// restore, or has arrived as such. A damaged page costs only the tombstones from there on.
fn delete_withdrawn_text(replaced: &Connection, restored: &Connection, server: ServerId) -> Result<()> {
    let mut statement = replaced.prepare(&format!(
        "{} SELECT {MESSAGE_COLUMNS} FROM messages WHERE kind = ?1 AND id IN (SELECT id FROM withdrawn WHERE will_return)
         UNION ALL SELECT {MESSAGE_COLUMNS} FROM messages
         WHERE kind = ?1 AND timeline_position NOT NULL AND id NOT IN (SELECT id FROM withdrawn)",
        build_withdrawn_clause(server)
    ))?;
    for tombstone in statement.query_map([encode_kind(MessageKind::TOMBSTONE)], decode_wire_message)? {
        match tombstone {
            Ok(tombstone) => replace_message(restored, &tombstone)?,
            Err(cause) if is_system_error(&cause) => return Err(cause),
            Err(_) => {}
        }
    }
    Ok(())
}

/// Returns `false`, and copies nothing, unless `replaced` is a later state of `restored`.
fn copy_later_accounts(replaced: &Connection, restored: &Connection) -> Result<bool> {
    let sql = "SELECT version, tag FROM access_history ORDER BY version DESC";
    let last_change: (i64, i64) = restored.query_row(sql, [], |row| row.try_into())?;
    if !replaced.prepare("SELECT 1 FROM access_history WHERE version >= ? AND tag = ?")?.exists(last_change)?
        || last_change.1 == 0 && !has_common_past(replaced, restored)?
        || ACCESS_TABLES.iter().any(|table| is_outdated(replaced, table) == Ok(true))
    {
        return Ok(false);
    }
    TableCopy::new(replaced, restored, "users")?.copy_all_rows()?;
    let lost_memberships = try_step(restored, || list_lost_memberships(replaced, restored))?.unwrap_or_default();
    for table in REPLACED_TABLES {
        restored.execute(&format!("DELETE FROM {table}"), [])?;
        TableCopy::new(replaced, restored, table)?.copy_all_rows()?;
    }
    for membership in lost_memberships {
        restored.execute("INSERT OR IGNORE INTO room_members VALUES (?, ?, ?)", membership)?;
    }
    Ok(true)
}

/// If a repair has lost memberships of `replaced`, lists those of `restored` whose user has not left the room since.
fn list_lost_memberships(replaced: &Connection, restored: &Connection) -> Result<BTreeSet<(String, i64, i64)>> {
    let list_rows = |connection: &Connection, table| -> Result<BTreeSet<(String, i64, i64)>> {
        connection
            .prepare(&format!("SELECT user, room, revision FROM {table}"))?
            .query_map([], |row| row.try_into())?
            .collect()
    };
    if !recovery::has_lost_memberships(replaced)? {
        return Ok(BTreeSet::new());
    }
    let later_exits = &list_rows(replaced, "ended_memberships")? - &list_rows(restored, "ended_memberships")?;
    let later_exits = BTreeSet::from_iter(later_exits.iter().map(|(user, room, _)| (user, room)));
    let mut memberships = list_rows(restored, "room_members")?;
    memberships.retain(|(user, room, _)| !later_exits.contains(&(user, room)));
    Ok(memberships)
}

/// Keeps the operator's choice of urgent-only rooms.
fn copy_followed_rooms(replaced: &Connection, restored: &Connection) -> Result<()> {
    let progress =
        TableCopy::new(replaced, restored, "state")?.copy_rows("WHERE key = ?", [get_followed_rooms_key()])?;
    progress.source_error.map_or(Ok(()), Err)
}

/// Records which own logs the neighbours may return. Returns `false` if `replaced` expected others too.
fn copy_own_logs(replaced: &Connection, restored: &Connection, server: ServerId) -> Result<bool> {
    for key in replaced.prepare("SELECT key FROM state")?.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
        let key = key?;
        if let Some(log) =
            parse_log_state_key(&key).or_else(|| parse_archive_key(&key)).filter(|log| log.origin == server)
        {
            restored.execute("INSERT OR IGNORE INTO expected_logs (log) VALUES (?)", [encode_log(log)])?;
        }
    }
    Ok(!recovery::expects_any_log(replaced)?)
}

/// Neither database has all changes of the other, so what either has taken away stays away.
fn copy_disabled_users(replaced: &Connection, restored: &Connection) -> Result<()> {
    for name in
        replaced.prepare("SELECT name FROM users WHERE is_disabled")?.query_map([], |row| row.get::<_, String>(0))?
    {
        restored.execute("UPDATE users SET is_disabled = 1 WHERE name = ?", [name?])?;
    }
    Ok(())
}

fn copy_ended_memberships(replaced: &Connection, restored: &Connection) -> Result<()> {
    TableCopy::new(replaced, restored, "ended_memberships")?.copy_all_rows()?;
    restored
        .execute("DELETE FROM room_members WHERE (user, room, revision) IN (SELECT * FROM ended_memberships)", [])?;
    let mut statement = replaced.prepare("SELECT user, room FROM room_requests WHERE action = 'leave' ORDER BY id")?;
    for request in statement.query_map([], |row| <(String, i64)>::try_from(row))? {
        restored.execute("INSERT INTO room_requests (action, user, room) VALUES ('leave', ?, ?)", request?)?;
    }
    Ok(())
}
