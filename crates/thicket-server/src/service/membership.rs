//! Passes the room changes of clients and of the operator to the directory, and keeps the local users of open rooms.

use std::sync::Arc;

use thicket_core::directory::{
    Access, AccountChange, Change, Description, Room, RoomError, UserId, normalize_room_name,
};
use thicket_core::{Instant, RoomId, SendError};
use thicket_store::client::room_requests::{self, RoomAction, RoomRequest};
use thicket_store::client::rooms;

use super::rooms::is_visible;
use super::session::AccessVersion;
use super::{Authenticator, Database, Error, Feed, KnownUsers, Result, Rooms, Session};
use crate::ServerContext;
use crate::driver::SqliteNode;
use crate::room_names::is_identifier;

pub struct RoomChanges {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    authenticator: Arc<Authenticator>,
    feed: Arc<Feed>,
    known_users: Arc<KnownUsers>,
}

impl RoomChanges {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        authenticator: Arc<Authenticator>,
        feed: Arc<Feed>,
        known_users: Arc<KnownUsers>,
    ) -> Self {
        Self { context, database, rooms, authenticator, feed, known_users }
    }

    /// For a direct room, returns the existing room of the two users if there is one.
    pub async fn create_room(
        &self,
        session: &mut Session,
        description: Description,
        invitees: Vec<UserId>,
        is_signed: bool,
    ) -> Result<RoomId> {
        let (user, mut viewer) = (session.get_user()?.clone(), session.clone());
        if normalize_room_name(&description.name)
            .is_ok_and(|name| is_identifier(&self.context.node.get_roster(), &name))
        {
            let message = format!("name is {:?}, but must not have the form of a room's identifier", description.name);
            return Err(Error::Invalid(message).with_reason("invalid_name"));
        }
        let operation = move |node: &mut SqliteNode, now| {
            viewer.table = node.get_room_table().unwrap_or(&viewer.table).clone();
            let rooms_with_name = viewer.table.list_rooms_by_name(&description.name);
            // A seeded room's name is its identifier on every server.
            let existing_room = rooms_with_name.into_iter().find(|room| room.is_seeded() || is_visible(&viewer, room));
            if let Some(other) =
                existing_room.and_then(|room| room.get_description()).filter(|_| description.access != Access::Direct)
            {
                return Ok(Err(
                    Error::Conflict(format!("a room with the name {:?} exists", other.name)).with_reason("name_taken")
                ));
            }
            let is_open = description.access == Access::Open;
            let room = node.create_room_with_signing(now, &user, description, invitees, is_signed)?;
            if is_open {
                node.get_storage_mut().write(|connection| rooms::set_member(connection, &user, room, true))?;
            }
            Ok(Ok(room))
        };
        self.commit_change(session, operation).await?
    }

    /// Returns once the change is durable, with `session` updated.
    pub async fn change_room(&self, session: &mut Session, room: RoomId, change: Change) -> Result<()> {
        let view = match change {
            Change::Join | Change::Leave => self.rooms.describe_room(session, room)?,
            _ => self.rooms.describe_joined_room(session, room)?,
        };
        if let Change::Remove(user) | Change::SetRole { user, is_granted: true, .. } = &change
            && view.access == Access::Open
            && view.administrator
            && !session.table.get_room(room).is_some_and(|room| room.is_administrator(user))
        {
            self.known_users.check_user(room, user).await?;
        }
        let user = session.get_user()?.clone();
        self.commit_change(session, move |node, now| apply_change(node, now, room, &user, change)).await
    }

    async fn commit_change<T: Send + 'static>(
        &self,
        session: &mut Session,
        operation: impl FnOnce(&mut SqliteNode, Instant) -> Result<T, SendError> + Send + 'static,
    ) -> Result<T> {
        let result = self.context.node.call(operation).await?;
        let value = result.map_err(|error| Error::from_send_error(error, self.context.node.get_clock()))?;
        self.feed.publish_timeline().await?;
        self.authenticator.refresh_session(session, AccessVersion { accounts: i64::MAX, directory: u64::MAX }).await?;
        Ok(value)
    }

    /// Does what the operator's commands have queued, and joins each open room that has local users. A backup may list users
    /// of a room that the server left afterwards. Returns `false` if something has to be tried again.
    pub(super) async fn reconcile_local_users(&self) -> Result<bool> {
        let query =
            |connection: &_| Ok((room_requests::list_requests(connection)?, rooms::list_member_rooms(connection)?));
        let ((requests, mut absent_rooms), table) = (self.database.read(query).await?, self.rooms.get_table().0);
        let is_absent = |room: &Arc<Room>| {
            room.get_access() == Some(Access::Open) && !room.is_seeded() && !room.has_server(self.context.server_id)
        };
        absent_rooms.retain(|&room| table.get_room(room).is_some_and(is_absent));
        if requests.is_empty() && absent_rooms.is_empty() {
            return Ok(true);
        }
        let operation = move |node: &mut SqliteNode, now| {
            let (mut deferred_users, mut is_finished) = (Vec::new(), true);
            for request in &requests {
                // One user's requests keep their order.
                if deferred_users.contains(&&request.user) || is_temporary(apply_request(node, now, request)) {
                    deferred_users.push(&request.user);
                } else if request.action == RoomAction::Reclaim && node.is_catching_up() {
                    // More of the user's rooms may return. A server with an empty disk closes them only at its first contact.
                    is_finished = false;
                } else {
                    node.get_storage_mut().write(|connection| room_requests::delete_request(connection, request.id))?;
                }
            }
            is_finished &= deferred_users.is_empty();
            for room in absent_rooms {
                for name in node.get_storage_mut().read(|connection| rooms::list_room_users(connection, room))? {
                    is_finished &= !is_temporary(node.change_room(now, room, &name.into(), Change::Join));
                }
            }
            Ok(is_finished)
        };
        self.context.node.call(operation).await?
    }
}

/// Returns whether the request with `result` may succeed later.
fn is_temporary(result: Result<(), SendError>) -> bool {
    match result {
        Err(SendError::Busy { .. } | SendError::Storage(_) | SendError::Room(RoomError::Closed)) => true,
        Err(error) => {
            tracing::warn!(%error, "cannot apply a change to a room's local users");
            false
        }
        Ok(()) => false,
    }
}

/// For an open room, also writes the user's row of `room_members`.
fn apply_change(
    node: &mut SqliteNode,
    now: Instant,
    room: RoomId,
    user: &Arc<str>,
    change: Change,
) -> Result<(), SendError> {
    let access = node.get_room_table().and_then(|table| table.get_room(room)?.get_access());
    let is_joining = change == Change::Join;
    if access != Some(Access::Open) || !matches!(change, Change::Join | Change::Leave) {
        return node.change_room(now, room, user, change);
    }
    let local_users = node.get_storage_mut().read(|connection| rooms::list_room_users(connection, room))?;
    if is_joining || local_users.iter().all(|name| **name == **user) {
        node.change_room(now, room, user, change)?;
    }
    Ok(node.get_storage_mut().write(|connection| rooms::set_member(connection, user, room, is_joining))?)
}

fn apply_request(
    node: &mut SqliteNode,
    now: Instant,
    RoomRequest { user, action, .. }: &RoomRequest,
) -> Result<(), SendError> {
    let is_closed = node.get_room_table().is_some_and(|table| table.are_private_rooms_closed());
    match *action {
        RoomAction::Reclaim if is_closed => return Err(RoomError::Closed.into()),
        RoomAction::Reclaim => node.update_account(now, user, AccountChange::Reclaimed(None)),
        RoomAction::Disable => node.update_account(now, user, AccountChange::Disabled),
        RoomAction::Enable => node.update_account(now, user, AccountChange::Enabled),
        RoomAction::OpenPrivateRooms => node.open_private_rooms(now),
        RoomAction::Follow { room, is_urgent_only } => node.set_urgent_only(now, room, is_urgent_only)?,
        RoomAction::Leave(room) => apply_change(node, now, room, user, Change::Leave)?,
        RoomAction::Join(room) => {
            node.update_account(now, user, AccountChange::Reclaimed(Some(room)));
            apply_change(node, now, room, user, Change::Join)?
        }
    }
    Ok(())
}
