//! Keeps a database that has gone back in time from returning access that was taken away.
//!
//! The transaction that reveals lost commits also stores all their consequences, so no crash can separate the two.

use rusqlite::{Connection, OptionalExtension, Result};
use thicket_core::{LogId, MessageId, ServerId};

use crate::client::accounts::{advance_access_version, lock_all_passwords};
use crate::client::alerts::limit_refill;
use crate::client::rooms::carry_over_rooms;
use crate::new_accounts::{record_revealed_log, set_whole_lineage};
use crate::repair::RepairReport;
use crate::rows::encode_log;

/// Starts the history of a new database. It may stand in for a lost disk.
pub(crate) fn initialize_database(connection: &Connection) -> Result<()> {
    restart_access_history(connection)?;
    mark_rewritten(connection)?;
    set_whole_lineage(connection, true)?;
    begin_recovery(connection, false)
}

/// Makes the accounts a later state of those in no backup, so that a restore does not keep them.
fn restart_access_history(connection: &Connection) -> Result<()> {
    connection.execute("DELETE FROM access_history", [])?;
    advance_access_version(connection)
}

pub(crate) fn needs_rewrite(connection: &Connection) -> Result<bool> {
    read_flag(connection, "needs_rewrite")
}

/// Records that the whole file was written with `secure_delete`.
pub(crate) fn mark_rewritten(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET needs_rewrite = 0", []).map(drop)
}

/// Unless the database `knows_lost_logs`, the return of any own log is expected until the server has caught up.
pub(crate) fn begin_recovery(connection: &Connection, knows_lost_logs: bool) -> Result<()> {
    if !knows_lost_logs {
        forget_started_logs(connection)?;
    }
    let knows_lost_logs = knows_lost_logs && !expects_any_log(connection)?;
    connection.execute("UPDATE recovery SET expects_rollback = 1, knows_lost_logs = ?", [knows_lost_logs]).map(drop)
}

/// Makes no log that exists now the proof of a rollback.
pub(crate) fn forget_started_logs(connection: &Connection) -> Result<()> {
    connection.execute_batch(
        "DELETE FROM started_logs; UPDATE expected_logs SET written_end = NULL;
         UPDATE recovery SET marker_log = random() & 0xffffffff, needs_marker = 1",
    )
}

/// See [`Storage::take_marker_log`](thicket_core::Storage::take_marker_log). The log costs memory at every server, and an image
/// without accounts has no access to return.
pub(crate) fn take_marker_log(connection: &Connection) -> Result<Option<u32>> {
    let sql = "UPDATE recovery SET needs_marker = 0 WHERE needs_marker
               RETURNING iif(EXISTS (SELECT 1 FROM users), marker_log, NULL)";
    connection.query_row(sql, [], |row| row.get(0)).optional().map(Option::flatten)
}

fn read_flag(connection: &Connection, expression: &str) -> Result<bool> {
    connection.prepare_cached(&format!("SELECT {expression} FROM recovery"))?.query_row([], |row| row.get(0))
}

pub(crate) fn has_lost_memberships(connection: &Connection) -> Result<bool> {
    read_flag(connection, "has_lost_memberships")
}

pub(crate) fn expects_any_log(connection: &Connection) -> Result<bool> {
    read_flag(connection, "expects_rollback AND NOT knows_lost_logs")
}

/// Returns whether the database was created, restored, repaired or rolled back, and its server has not caught up since.
pub fn is_recovering(connection: &Connection) -> Result<bool> {
    read_flag(connection, "expects_rollback")
}

/// Records that the server has caught up. The idempotency keys of discarded messages are deleted, so that a retry
/// saves the message again.
pub fn finish_recovery(connection: &Connection) -> Result<()> {
    connection.execute_batch(
        "UPDATE recovery SET expects_rollback = 0, has_sent_loss_notice = 0;
         DELETE FROM sent_messages AS sent WHERE NOT is_forwarded
             AND NOT EXISTS (SELECT 1 FROM messages WHERE log = sent.log AND sequence = sent.sequence);
         DELETE FROM repeated_keys AS sent
             WHERE NOT EXISTS (SELECT 1 FROM messages WHERE log = sent.log AND sequence = sent.sequence)",
    )
}

/// A database of an earlier release has not recorded `previous`. A restored one may have it from a state that is known to be lost.
pub(crate) fn record_own_log(connection: &Connection, log: LogId, previous: Option<LogId>) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO started_logs SELECT ? UNION ALL SELECT ?2 FROM recovery
               WHERE ?2 NOT NULL AND NOT expects_rollback AND NOT EXISTS (SELECT 1 FROM started_logs)";
    connection.prepare_cached(sql)?.execute((encode_log(log), previous.map(encode_log))).map(drop)
}

/// A database of an earlier release has not recorded its logs. Unless it is recovering, it has written its last own message itself.
pub(crate) fn infer_started_log(connection: &Connection, server: ServerId) -> Result<()> {
    let sql = "INSERT INTO started_logs SELECT log FROM messages, recovery
               WHERE log BETWEEN ?1 << 32 AND (?1 + 1 << 32) - 1 AND NOT expects_rollback
                   AND NOT EXISTS (SELECT 1 FROM started_logs)
               ORDER BY messages.id DESC LIMIT 1";
    connection.execute(sql, [server.0]).map(drop)
}

/// See [`Storage::record_rollback`](thicket_core::Storage::record_rollback).
pub(crate) fn record_rollback(
    connection: &Connection,
    log: LogId,
    predecessor: LogId,
    is_covered: bool,
) -> Result<bool> {
    record_revealed_log(connection, log, predecessor)?;
    let has_log = |table, log| {
        connection.prepare_cached(&format!("SELECT 1 FROM {table} WHERE log = ?"))?.exists([encode_log(log)])
    };
    let is_marker =
        connection.prepare_cached("SELECT 1 FROM recovery WHERE marker_log = ?")?.exists([predecessor.incarnation])?;
    if has_log("expected_logs", log)? {
        return Ok(is_covered);
    } else if is_marker || has_log("started_logs", predecessor)? {
        handle_proven_rollback(connection)?;
    } else if is_covered {
        return Ok(true);
    } else if !expects_any_log(connection)? {
        // The log is of this database's lost future, whose lineage will prove that, or of an earlier disk, from a neighbour that
        // was away. Users can replace their tokens themselves, but not their passwords.
        revoke_all_tokens(connection)?;
        connection.execute(
            "UPDATE recovery SET expects_rollback = 1, knows_lost_logs = 0, has_unreported_rollback = 1",
            [],
        )?;
    }
    connection.execute("UPDATE recovery SET needs_loss_notice = needs_loss_notice OR NOT has_sent_loss_notice", [])?;
    Ok(true)
}

fn handle_proven_rollback(connection: &Connection) -> Result<()> {
    revoke_access(connection)?;
    begin_recovery(connection, false)?;
    let sql = "UPDATE recovery SET has_unreported_rollback = 1, needs_loss_notice = needs_loss_notice OR NOT has_sent_loss_notice";
    connection.execute(sql, []).map(drop)
}

/// Gives each expected log of `target` that `source` has written its length there.
pub(crate) fn record_written_ends(source: &Connection, target: &Connection) -> Result<()> {
    let sql = "SELECT log, max(
                   coalesce((SELECT max(sequence) + 1 FROM messages WHERE log = started.log), 0),
                   coalesce((SELECT max(sequence) + 1 FROM lost_messages WHERE log = started.log), 0),
                   coalesce((SELECT expired_end FROM log_ends WHERE log = started.log), 0))
               FROM started_logs AS started";
    for row in source.prepare(sql)?.query_map([], |row| <(i64, u32)>::try_from(row))? {
        target
            .execute("UPDATE expected_logs SET written_end = max(?2, coalesce(written_end, 0)) WHERE log = ?1", row?)?;
    }
    Ok(())
}

/// Handles the storing of this server's message `id`, which may show that a restore has kept the accounts of an old image.
pub(crate) fn check_own_message(connection: &Connection, id: MessageId) -> Result<()> {
    let mut statement = connection.prepare_cached("SELECT 1 FROM expected_logs WHERE log = ? AND written_end <= ?")?;
    if statement.exists((encode_log(id.log), id.sequence))? {
        handle_proven_rollback(connection)?;
    }
    Ok(())
}

fn revoke_all_tokens(connection: &Connection) -> Result<()> {
    advance_access_version(connection)?;
    connection.execute_batch("DELETE FROM tokens; UPDATE recovery SET has_lost_keys = 0")
}

/// Returns whether a token may have outlasted both the idempotency key and the message of one of its sends.
pub(crate) fn has_lost_keys(connection: &Connection) -> Result<bool> {
    read_flag(connection, "has_lost_keys")
}

/// Like [`has_lost_keys`], but also if that message is stored, which it may not be after a restore.
pub(crate) fn has_any_lost_key(connection: &Connection) -> Result<bool> {
    read_flag(connection, "has_lost_keys OR EXISTS (SELECT 1 FROM texts_without_key WHERE has_valid_token)")
}

pub(crate) fn mark_keys_lost(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET has_lost_keys = 1", []).map(drop)
}

/// Revokes every token and locks every password, since its user may have changed it or been disabled in a lost commit.
pub(crate) fn revoke_access(connection: &Connection) -> Result<()> {
    revoke_all_tokens(connection)?;
    lock_all_passwords(connection).map(drop)
}

pub fn count_locked_passwords(connection: &Connection) -> Result<u32> {
    let sql = "SELECT count(*) FROM users WHERE password_hash LIKE '!%' AND NOT is_disabled";
    connection.prepare_cached(sql)?.query_row([], |row| row.get(0))
}

/// Returns whether an unexpected rollback has revoked all access since the last [`mark_rollback_reported`].
pub fn has_unreported_rollback(connection: &Connection) -> Result<bool> {
    read_flag(connection, "has_unreported_rollback")
}

pub fn mark_rollback_reported(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET has_unreported_rollback = 0", []).map(drop)
}

pub(crate) fn request_loss_notice(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET needs_loss_notice = 1", []).map(drop)
}

/// Returns whether users have yet to be told that messages which had not left this server may be lost.
pub fn needs_loss_notice(connection: &Connection) -> Result<bool> {
    read_flag(connection, "needs_loss_notice")
}

/// Follows the notice, so a crash can repeat that but not drop it.
pub fn mark_loss_notice_sent(connection: &Connection) -> Result<()> {
    connection
        .execute("UPDATE recovery SET needs_loss_notice = 0, has_sent_loss_notice = expects_rollback", [])
        .map(drop)
}

pub(crate) fn keep_roster_updates(connection: &Connection, payloads: &[Vec<u8>]) -> Result<()> {
    let mut insertion = connection.prepare("INSERT OR IGNORE INTO restored_roster_updates VALUES (?)")?;
    payloads.iter().try_for_each(|payload| insertion.execute([payload]).map(drop))
}

/// Returns the roster updates that apply here, but that no stored message carries to the other servers.
pub fn list_lost_roster_updates(connection: &Connection) -> Result<Vec<Vec<u8>>> {
    let sql = "SELECT payload FROM restored_roster_updates EXCEPT SELECT payload FROM messages WHERE kind = 2
               EXCEPT SELECT payload FROM restored_messages WHERE kind = 2";
    connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
}

/// Stores the consequences of what a repair has lost.
pub(crate) fn secure_repaired_database(connection: &Connection, report: &RepairReport) -> Result<()> {
    let is_incomplete = |table| report.incomplete_tables.contains(table);
    if is_incomplete("users") || report.has_outdated_access() && !report.is_rolled_back {
        // A new account must not inherit from a lost one with its name.
        // Its memberships have not ended, so a restore returns them.
        let memberships: Vec<(String, i64, i64)> = connection
            .prepare(
                "DELETE FROM room_members WHERE user NOT IN (SELECT name FROM users) RETURNING user, room, revision",
            )?
            .query_map([], |row| row.try_into())?
            .collect::<Result<_>>()?;
        for membership in memberships {
            connection.execute("DELETE FROM ended_memberships WHERE (user, room, revision) = (?, ?, ?)", membership)?;
        }
        for table in ["tokens", "account_data", "read_ranges"] {
            connection.execute(&format!("DELETE FROM {table} WHERE user NOT IN (SELECT name FROM users)"), [])?;
        }
        restart_access_history(connection)?;
    } else if is_incomplete("access_version") || is_incomplete("access_history") {
        let sql = "UPDATE access_version SET version = 1 + max(version, (SELECT coalesce(max(version), 0) FROM access_history))";
        connection.execute(sql, [])?;
    }
    if is_incomplete("room_members") && !is_incomplete("ended_memberships") {
        connection.execute("UPDATE recovery SET has_lost_memberships = 1", [])?;
    }
    if report.has_outdated_access() {
        revoke_access(connection)?;
    } else if report.outdated_tables.contains("tokens") {
        revoke_all_tokens(connection)?;
    }
    if report.has_lost_rows("directory") {
        carry_over_rooms(None, connection)?;
    }
    // A lost message that can be named becomes a gap.
    let has_unknown_losses = report.lost_message_count.is_none();
    if has_unknown_losses {
        // Lineage records that return would otherwise prove a rollback.
        forget_started_logs(connection)?;
        request_loss_notice(connection)?;
    }
    if report.has_lost_rows("state") {
        // The state is rebuilt from the stored messages, so each lost one seems new to the protocol when it returns.
        let sql = "INSERT OR IGNORE INTO expected_logs (log)
                   SELECT log FROM lost_messages WHERE log >> 32 = coalesce((SELECT server FROM owner), log >> 32)";
        connection.execute(sql, [])?;
        record_written_ends(connection, connection)?;
    }
    // The protocol's state names every own log. The table `recovery` may have expected others.
    let may_have_lost_logs = has_unknown_losses && report.has_lost_rows("state")
        || is_incomplete("recovery")
        || is_incomplete("expected_logs");
    mark_rewritten(connection)?;
    set_whole_lineage(connection, false)?;
    begin_recovery(connection, !may_have_lost_logs)?;
    if has_unknown_losses { Ok(()) } else { limit_refill(connection, connection) }
}
