//! Local memberships and the directory's entries.

use std::collections::BTreeMap;

use rusqlite::{Connection, Result, params};
use thicket_core::directory::carry_over_entries;
use thicket_core::{RoomId, StateEntry};

pub fn set_member(connection: &Connection, user: &str, room: RoomId, is_member: bool) -> Result<()> {
    let sql = if is_member {
        "INSERT INTO room_members VALUES (?, ?, random() & 0x7fffffff) ON CONFLICT DO NOTHING"
    } else {
        "DELETE FROM room_members WHERE user = ? AND room = ?"
    };
    connection.prepare_cached(sql)?.execute(params![user, room.0 as i64]).map(drop)
}

pub fn list_user_rooms(connection: &Connection, user: &str) -> Result<Vec<RoomId>> {
    let mut statement = connection.prepare_cached("SELECT room FROM room_members WHERE user = ?")?;
    statement.query_map([user], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))?.collect()
}

/// Returns the revision of each local user's membership of `room`.
pub fn list_member_revisions(connection: &Connection, room: RoomId) -> Result<BTreeMap<String, u32>> {
    let mut statement = connection.prepare_cached("SELECT user, revision FROM room_members WHERE room = ?")?;
    statement.query_map([room.0 as i64], |row| row.try_into())?.collect()
}

pub fn list_room_users(connection: &Connection, room: RoomId) -> Result<Vec<String>> {
    let mut statement = connection.prepare_cached("SELECT user FROM room_members WHERE room = ? ORDER BY user")?;
    statement.query_map([room.0 as i64], |row| row.get(0))?.collect()
}

/// Lists the open rooms that have a local user.
pub fn list_member_rooms(connection: &Connection) -> Result<Vec<RoomId>> {
    let mut statement = connection.prepare_cached("SELECT DISTINCT room FROM room_members")?;
    statement.query_map([], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))?.collect()
}

/// Returns what [`Storage::load_directory_entries`](thicket_core::Storage::load_directory_entries) does.
pub fn load_directory_entries(connection: &Connection) -> Result<Vec<StateEntry>> {
    connection.prepare("SELECT key, value FROM directory")?.query_map([], |row| row.try_into())?.collect()
}

pub(crate) fn put_directory_entry(connection: &Connection, key: &[u8], value: Option<&[u8]>) -> Result<()> {
    match value {
        Some(value) => {
            connection.prepare_cached("INSERT OR REPLACE INTO directory VALUES (?, ?)")?.execute([key, value])
        }
        None => connection.prepare_cached("DELETE FROM directory WHERE key = ?")?.execute([key]),
    }
    .map(drop)
}

/// Adds the removals and keys of `replaced` to `restored`. Without `replaced`, closes the private rooms of `restored`.
pub(crate) fn carry_over_rooms(replaced: Option<&Connection>, restored: &Connection) -> Result<()> {
    let entries =
        carry_over_entries(load_directory_entries(restored)?, replaced.map(load_directory_entries).transpose()?);
    let entries = entries.map_err(|error| rusqlite::Error::ToSqlConversionFailure(error.into()))?;
    entries.iter().try_for_each(|(key, value)| put_directory_entry(restored, key, Some(value)))
}
