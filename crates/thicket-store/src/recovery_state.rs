//! Stores the core's [`RecoveryState`] in the tables `recovery`, `started_logs` and `expected_logs`.

use rusqlite::{Connection, Result};
use thicket_core::{RecoveryPhase, RecoveryState};

use crate::rows::{decode_log, encode_log};

pub(crate) fn load_state(connection: &Connection) -> Result<RecoveryState> {
    let sql = "SELECT expects_rollback, knows_lost_logs, needs_loss_notice, has_sent_loss_notice, marker_log, needs_marker FROM recovery";
    let (expects_rollback, knows_lost_logs, needs_loss_notice, has_sent_loss_notice, marker_log, needs_marker) =
        connection.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
    let phase = match (expects_rollback, knows_lost_logs) {
        (false, _) => RecoveryPhase::Current,
        (true, false) => RecoveryPhase::Refilling,
        (true, true) => RecoveryPhase::RefillingKnownLogs,
    };
    let mut started = connection.prepare_cached("SELECT log FROM started_logs")?;
    let started_logs = started.query_map([], |row| row.get(0).map(decode_log))?.collect::<Result<_>>()?;
    let mut expected = connection.prepare_cached("SELECT log, written_end FROM expected_logs")?;
    let expected_logs =
        expected.query_map([], |row| Ok((decode_log(row.get(0)?), row.get(1)?)))?.collect::<Result<_>>()?;
    Ok(RecoveryState {
        phase,
        needs_loss_notice,
        has_sent_loss_notice,
        started_logs,
        marker_log,
        needs_marker,
        expected_logs,
    })
}

/// Writes only the rows that `update` changes.
pub(crate) fn update_state(connection: &Connection, update: impl FnOnce(&mut RecoveryState)) -> Result<()> {
    let previous = load_state(connection)?;
    let mut state = previous.clone();
    update(&mut state);
    // Setting `expects_rollback` runs a trigger.
    if state.phase != previous.phase {
        let flags = [state.phase != RecoveryPhase::Current, state.phase == RecoveryPhase::RefillingKnownLogs];
        connection.execute("UPDATE recovery SET expects_rollback = ?, knows_lost_logs = ?", flags)?;
    }
    let sql = "UPDATE recovery SET needs_loss_notice = ?, has_sent_loss_notice = ?, marker_log = ?, needs_marker = ?";
    connection
        .execute(sql, (state.needs_loss_notice, state.has_sent_loss_notice, state.marker_log, state.needs_marker))?;
    for &log in previous.started_logs.difference(&state.started_logs) {
        connection.prepare_cached("DELETE FROM started_logs WHERE log = ?")?.execute([encode_log(log)])?;
    }
    for &log in state.started_logs.difference(&previous.started_logs) {
        connection.prepare_cached("INSERT INTO started_logs VALUES (?)")?.execute([encode_log(log)])?;
    }
    if state.expected_logs != previous.expected_logs {
        connection.execute("DELETE FROM expected_logs", [])?;
        for (log, written_end) in state.expected_logs {
            connection
                .prepare_cached("INSERT INTO expected_logs VALUES (?, ?)")?
                .execute((encode_log(log), written_end))?;
        }
    }
    Ok(())
}
