//! Local memberships, read positions and directory records.

use std::collections::BTreeSet;

use rusqlite::{Connection, Result, params};
use thicket_core::{Message, MessageKind, RoomId, ServerId};

use crate::rows::encode_kind;
use crate::{MESSAGE_COLUMNS, decode_message};

pub fn set_member(connection: &Connection, user: &str, room: RoomId, is_member: bool) -> Result<()> {
    let sql = if is_member {
        "INSERT INTO room_members VALUES (?, ?) ON CONFLICT DO NOTHING"
    } else {
        "DELETE FROM room_members WHERE user = ? AND room = ?"
    };
    connection.prepare_cached(sql)?.execute(params![user, room.0 as i64]).map(drop)
}

pub fn list_user_rooms(connection: &Connection, user: &str) -> Result<Vec<RoomId>> {
    let mut statement = connection.prepare_cached("SELECT room FROM room_members WHERE user = ?")?;
    statement.query_map([user], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))?.collect()
}

pub fn list_room_users(connection: &Connection, room: RoomId) -> Result<Vec<String>> {
    let mut statement = connection.prepare_cached("SELECT user FROM room_members WHERE room = ? ORDER BY user")?;
    statement.query_map([room.0 as i64], |row| row.get(0))?.collect()
}

/// Passes each directory record to `visit`, except those that `server` only relays.
pub fn scan_directory_records(connection: &Connection, server: ServerId, mut visit: impl FnMut(Message)) -> Result<()> {
    let mut statement = connection.prepare(&format!(
        "SELECT {MESSAGE_COLUMNS} FROM messages INDEXED BY directory_messages
         WHERE kind = 1 AND (timeline_position NOT NULL OR room = 0 OR log >> 32 = ?)"
    ))?;
    statement.query_map([server.0], decode_message)?.try_for_each(|message| message.map(&mut visit))
}

/// Lists the run-time rooms that have a timeline entry.
pub fn list_created_timeline_rooms(connection: &Connection) -> Result<Vec<RoomId>> {
    let mut statement = connection.prepare(
        "WITH RECURSIVE rooms (id) AS (
             SELECT min(room) FROM timeline WHERE room >= ?
             UNION ALL SELECT (SELECT min(room) FROM timeline WHERE room > id) FROM rooms WHERE id NOT NULL
         ) SELECT id FROM rooms WHERE id NOT NULL",
    )?;
    let first_room = RoomId::from_creator(ServerId(0), 0);
    statement.query_map([first_room.0 as i64], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))?.collect()
}

/// Lists the users of `server` who have a text in the timeline of `room`.
pub fn list_authors(connection: &Connection, server: ServerId, room: RoomId) -> Result<Vec<String>> {
    let mut statement = connection.prepare_cached(
        "SELECT DISTINCT user FROM timeline JOIN messages ON messages.id = timeline.message
         WHERE timeline.room = ? AND log >> 32 = ? AND kind = ?",
    )?;
    statement.query_map(params![room.0 as i64, server.0, encode_kind(MessageKind::Text)], |row| row.get(0))?.collect()
}

pub fn list_fetched_origins(connection: &Connection, room: RoomId) -> Result<BTreeSet<ServerId>> {
    let mut statement = connection.prepare_cached("SELECT origin FROM fetched_origins WHERE room = ?")?;
    statement.query_map([room.0 as i64], |row| row.get(0).map(ServerId))?.collect()
}

pub fn set_fetched_origins(connection: &Connection, room: RoomId, origins: &BTreeSet<ServerId>) -> Result<()> {
    connection.execute("DELETE FROM fetched_origins WHERE room = ?", [room.0 as i64])?;
    let mut statement = connection.prepare_cached("INSERT INTO fetched_origins VALUES (?, ?)")?;
    origins.iter().try_for_each(|origin| statement.execute(params![room.0 as i64, origin.0]).map(drop))
}
