//! When this server last had news of each other one, which must outlast a restart.

use std::collections::BTreeMap;

use rusqlite::{Connection, Result};
use thicket_core::ServerId;

/// Returns milliseconds since the Unix epoch.
pub fn list_heard_times(connection: &Connection) -> Result<BTreeMap<ServerId, u64>> {
    let mut statement = connection.prepare_cached("SELECT server, heard_at_ms FROM heard_servers")?;
    statement.query_map([], |row| Ok((ServerId(row.get(0)?), row.get::<_, i64>(1)? as u64)))?.collect()
}

pub fn set_heard_time(connection: &Connection, server: ServerId, heard_at_ms: u64) -> Result<()> {
    connection
        .prepare_cached("REPLACE INTO heard_servers VALUES (?, ?)")?
        .execute((server.0, heard_at_ms as i64))
        .map(drop)
}
