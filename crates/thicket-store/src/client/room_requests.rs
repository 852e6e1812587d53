//! A queue of what an operator's commands ask of the directory, which only the running server can change.

use std::sync::Arc;

use rusqlite::{Connection, Result, params};
use thicket_core::RoomId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoomAction {
    /// Give the user's account the membership that its name has in the room, and accept any invitation.
    Join(RoomId),
    Leave(RoomId),
    /// Give the user's account all private rooms of the earlier accounts with its name.
    Reclaim,
    /// The user's account has been added. The request stays until the server has caught up.
    Add,
    Disable,
    Enable,
    /// Open the private rooms after a rollback. The user is empty.
    OpenPrivateRooms,
    /// Make the server follow only the room's urgent messages, or all of them. The user is empty.
    Follow {
        room: RoomId,
        is_urgent_only: bool,
    },
}

pub struct RoomRequest {
    pub id: i64,
    pub user: Arc<str>,
    pub action: RoomAction,
}

pub fn insert_request(connection: &Connection, user: &str, action: RoomAction) -> Result<()> {
    let (name, room) = match action {
        RoomAction::Join(room) => ("join", Some(room)),
        RoomAction::Leave(room) => ("leave", Some(room)),
        RoomAction::Reclaim => ("reclaim", None),
        RoomAction::Add => ("add", None),
        RoomAction::Disable => ("disable", None),
        RoomAction::Enable => ("enable", None),
        RoomAction::OpenPrivateRooms => ("open", None),
        RoomAction::Follow { room, is_urgent_only: true } => ("follow_urgent", Some(room)),
        RoomAction::Follow { room, is_urgent_only: false } => ("follow_all", Some(room)),
    };
    let sql = "INSERT INTO room_requests (action, user, room) VALUES (?, ?, ?)";
    connection.prepare_cached(sql)?.execute(params![name, user, room.map(|room| room.0 as i64)]).map(drop)
}

/// Returns the requests, oldest first.
pub fn list_requests(connection: &Connection) -> Result<Vec<RoomRequest>> {
    let mut statement = connection.prepare_cached("SELECT id, action, user, room FROM room_requests ORDER BY id")?;
    let decode_request = |row: &rusqlite::Row<'_>| {
        let room = row.get::<_, Option<i64>>(3)?.map(|room| RoomId(room as u64));
        let action = match (row.get_ref(1)?.as_str()?, room) {
            ("join", Some(room)) => RoomAction::Join(room),
            ("leave", Some(room)) => RoomAction::Leave(room),
            ("reclaim", _) => RoomAction::Reclaim,
            ("add", _) => RoomAction::Add,
            ("disable", _) => RoomAction::Disable,
            ("enable", _) => RoomAction::Enable,
            ("open", _) => RoomAction::OpenPrivateRooms,
            ("follow_urgent", Some(room)) => RoomAction::Follow { room, is_urgent_only: true },
            ("follow_all", Some(room)) => RoomAction::Follow { room, is_urgent_only: false },
            _ => return Err(rusqlite::Error::InvalidColumnName("action".to_owned())),
        };
        Ok(RoomRequest { id: row.get(0)?, user: row.get(2)?, action })
    };
    statement.query_map([], decode_request)?.collect()
}

/// Lists the rooms that `user` has to be kept out of until the server has processed the requests.
pub fn list_pending_leaves(connection: &Connection, user: &str) -> Result<Vec<RoomId>> {
    let mut statement =
        connection.prepare_cached("SELECT room FROM room_requests WHERE action = 'leave' AND user = ?")?;
    statement.query_map([user], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))?.collect()
}

pub fn has_reclaim_request(connection: &Connection, user: &str) -> Result<bool> {
    connection.prepare_cached("SELECT 1 FROM room_requests WHERE action = 'reclaim' AND user = ?")?.exists([user])
}

pub fn has_add_request(connection: &Connection, user: &str) -> Result<bool> {
    connection.prepare_cached("SELECT 1 FROM room_requests WHERE action = 'add' AND user = ?")?.exists([user])
}

pub(crate) fn delete_add_requests(connection: &Connection) -> Result<()> {
    connection.execute("DELETE FROM room_requests WHERE action = 'add'", []).map(drop)
}

pub fn delete_request(connection: &Connection, id: i64) -> Result<()> {
    connection.prepare_cached("DELETE FROM room_requests WHERE id = ?")?.execute([id]).map(drop)
}
