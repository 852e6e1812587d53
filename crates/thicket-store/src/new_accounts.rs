//! Tells a new account that an old disk image already had from one that may replace an account of a lost disk.
//!
//! Every start has its own log. If the server had the account when it began some log, then so had every state that has
//! extended or followed that log. If those are all the lost states, no other account can have had the name.

use rusqlite::{Connection, Result};
use thicket_core::LogId;

use crate::rows::encode_log;

pub(crate) fn set_whole_lineage(connection: &Connection, is_whole: bool) -> Result<()> {
    connection.execute("UPDATE recovery SET has_whole_lineage = ?", [is_whole]).map(drop)
}

pub(crate) fn record_revealed_log(connection: &Connection, log: LogId, predecessor: LogId) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO revealed_logs SELECT ?, ? FROM recovery WHERE has_whole_lineage";
    connection.prepare_cached(sql)?.execute([log, predecessor].map(encode_log)).map(drop)
}

/// Records that the server has the new accounts that are queued now, as it begins `log`. Another image of that
/// log may lack any account that is added later.
pub(crate) fn record_seen_accounts(connection: &Connection, log: LogId) -> Result<()> {
    let sql = "REPLACE INTO seen_accounts SELECT ?, id FROM room_requests
               WHERE action = 'add' AND (SELECT has_whole_lineage FROM recovery) ORDER BY id DESC LIMIT 1";
    connection.prepare_cached(sql)?.execute([encode_log(log)]).map(drop)
}

/// Returns whether the database has gone back in time, and every lost state had the account that `request_id` has added.
pub fn is_older_than_rollback(connection: &Connection, request_id: i64) -> Result<bool> {
    let sql = "WITH RECURSIVE successors (log) AS (
                   SELECT log FROM seen_accounts WHERE last_request >= ?
                   UNION SELECT revealed.log FROM revealed_logs AS revealed JOIN successors ON predecessor = successors.log)
               SELECT 1 FROM recovery WHERE has_whole_lineage AND EXISTS (SELECT 1 FROM revealed_logs)
                   AND NOT EXISTS (SELECT 1 FROM revealed_logs WHERE log NOT IN successors)";
    connection.prepare_cached(sql)?.exists([request_id])
}
