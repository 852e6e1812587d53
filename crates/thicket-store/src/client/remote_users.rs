//! The users whom other servers have listed.

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::ServerId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedUser {
    pub server: ServerId,
    pub name: String,
    pub display_name: Option<String>,
}

/// Lists the users of `server`, or of all servers, in ascending order of server and name.
pub fn list_users(connection: &Connection, server: Option<ServerId>) -> Result<Vec<ListedUser>> {
    let sql = "SELECT server, name, display_name FROM remote_users WHERE server BETWEEN ? AND ? ORDER BY server, name";
    let servers = server.map_or([0, u16::MAX], |server| [server.0; 2]);
    let decode_user = |row: &rusqlite::Row<'_>| {
        Ok(ListedUser { server: ServerId(row.get(0)?), name: row.get(1)?, display_name: row.get(2)? })
    };
    connection.prepare_cached(sql)?.query_map(servers, decode_user)?.collect()
}

pub fn has_user(connection: &Connection, server: ServerId, name: &str) -> Result<bool> {
    connection
        .prepare_cached("SELECT 1 FROM remote_users WHERE server = ? AND name = ?")?
        .exists(params![server.0, name])
}

pub fn find_display_name(connection: &Connection, server: ServerId, name: &str) -> Result<Option<String>> {
    let mut statement =
        connection.prepare_cached("SELECT display_name FROM remote_users WHERE server = ? AND name = ?")?;
    statement.query_row(params![server.0, name], |row| row.get(0)).optional().map(Option::flatten)
}

pub fn put_user(connection: &Connection, user: &ListedUser) -> Result<()> {
    let mut statement = connection.prepare_cached("INSERT OR REPLACE INTO remote_users VALUES (?, ?, ?)")?;
    statement.execute(params![user.server.0, user.name, user.display_name]).map(drop)
}

pub fn delete_user(connection: &Connection, user: &ListedUser) -> Result<()> {
    let mut statement = connection.prepare_cached("DELETE FROM remote_users WHERE server = ? AND name = ?")?;
    statement.execute(params![user.server.0, user.name]).map(drop)
}
