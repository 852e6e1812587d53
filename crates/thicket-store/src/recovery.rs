//! Keeps a database that has gone back in time from returning access that was taken away.
//!
//! The transaction that reveals lost commits also stores all their consequences, so no crash can separate the two.

use rusqlite::{Connection, Result};
use thicket_core::{RecoveryEvent, Rollback, ServerId};

use crate::client::accounts::{advance_access_version, lock_all_passwords};
use crate::client::alerts::limit_refill;
use crate::client::rooms::carry_over_rooms;
use crate::new_accounts::{record_revealed_log, record_seen_accounts, set_whole_lineage};
use crate::recovery_state::update_state;
use crate::repair::RepairReport;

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
    update_state(connection, |state| match knows_lost_logs {
        true => state.begin_refill_of_known_logs(),
        false => state.begin_refill(draw_marker()),
    })?;
    restart_refill(connection)
}

/// Runs the trigger that records when the refill began, also if an earlier one has not ended.
fn restart_refill(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE recovery SET expects_rollback = expects_rollback", []).map(drop)
}

pub(crate) fn forget_started_logs(connection: &Connection) -> Result<()> {
    update_state(connection, |state| state.forget_started_logs(draw_marker()))
}

fn draw_marker() -> u32 {
    getrandom::u32().expect("the operating system has a random number generator")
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

/// See [`Storage::apply_recovery_event`](thicket_core::Storage::apply_recovery_event).
pub(crate) fn apply_event(connection: &Connection, event: RecoveryEvent) -> Result<()> {
    match event {
        RecoveryEvent::LogStarted(log) => record_seen_accounts(connection, log),
        RecoveryEvent::LogRevealed { log, predecessor } => record_revealed_log(connection, log, predecessor),
        RecoveryEvent::RolledBack(rollback) => {
            match rollback {
                // Users can replace their tokens themselves, but not their passwords.
                Rollback::Suspected => revoke_all_tokens(connection)?,
                Rollback::Proven => revoke_access(connection)?,
            }
            restart_refill(connection)?;
            connection.execute("UPDATE recovery SET has_unreported_rollback = 1", []).map(drop)
        }
        // Without the idempotency key of a discarded message, a retry saves the message again.
        RecoveryEvent::Finished => connection.execute_batch(
            "DELETE FROM sent_messages AS sent WHERE NOT is_forwarded
                 AND NOT EXISTS (SELECT 1 FROM messages WHERE log = sent.log AND sequence = sent.sequence);
             DELETE FROM repeated_keys AS sent
                 WHERE NOT EXISTS (SELECT 1 FROM messages WHERE log = sent.log AND sequence = sent.sequence)",
        ),
    }
}

/// A database of an earlier release has not recorded its logs. Unless it is recovering, it has written its last own message itself.
pub(crate) fn infer_started_log(connection: &Connection, server: ServerId) -> Result<()> {
    let sql = "INSERT INTO started_logs SELECT log FROM messages, recovery
               WHERE log BETWEEN ?1 << 32 AND (?1 + 1 << 32) - 1 AND NOT expects_rollback
                   AND NOT EXISTS (SELECT 1 FROM started_logs)
               ORDER BY messages.id DESC LIMIT 1";
    connection.execute(sql, [server.0]).map(drop)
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
pub(crate) fn needs_loss_notice(connection: &Connection) -> Result<bool> {
    read_flag(connection, "needs_loss_notice")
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
