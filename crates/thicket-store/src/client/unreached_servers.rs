//! The servers that this one has not caught up with since its last recovery from a lost or old disk.

use std::collections::BTreeSet;

use rusqlite::{Connection, OptionalExtension, Result};
use thicket_core::ServerId;

fn encode_servers(servers: &BTreeSet<ServerId>) -> Vec<u8> {
    servers.iter().flat_map(|server| server.0.to_be_bytes()).collect()
}

/// `None` stands for all servers.
pub fn read_unreached_servers(connection: &Connection) -> Result<Option<BTreeSet<ServerId>>> {
    let mut statement = connection.prepare_cached("SELECT unreached_servers FROM refill")?;
    let bytes: Option<Vec<u8>> = statement.query_row([], |row| row.get(0)).optional()?.unwrap_or(Some(Vec::new()));
    Ok(bytes.map(|bytes| bytes.as_chunks().0.iter().map(|&index| ServerId(u16::from_be_bytes(index))).collect()))
}

/// Has no effect during a recovery, or if the stored value is no longer `previous`.
pub fn replace_unreached_servers(
    connection: &Connection,
    previous: Option<&BTreeSet<ServerId>>,
    servers: &BTreeSet<ServerId>,
) -> Result<()> {
    let sql = "UPDATE refill SET unreached_servers = ?
               WHERE unreached_servers IS ? AND NOT (SELECT expects_rollback FROM recovery)";
    connection.execute(sql, (encode_servers(servers), previous.map(encode_servers))).map(drop)
}
