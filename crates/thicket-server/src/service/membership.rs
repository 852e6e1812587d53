//! Passes the room changes of clients and of the operator to the directory, and keeps the local users of open rooms.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use thicket_core::directory::{
    Access, AccountChange, Change, Description, RoomError, RoomOptions, RoomTable, UserId, normalize_room_name,
};
use thicket_core::{Instant, RoomId, SendError};
use thicket_store::client::room_requests::{self, RoomAction, RoomRequest};
use thicket_store::client::rooms;
use thicket_store::new_accounts::is_older_than_rollback;
use thicket_store::rusqlite::{self, Connection};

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
    /// The ID of the last [`RoomAction::Add`] that has been applied. Such a request can stay queued for days.
    last_added_id: Arc<AtomicI64>,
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
        Self { context, database, rooms, authenticator, feed, known_users, last_added_id: Arc::default() }
    }

    /// For a direct room, returns the existing room of the two users if there is one.
    pub async fn create_room(
        &self,
        session: &mut Session,
        description: Description,
        invitees: Vec<UserId>,
        options: RoomOptions,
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
            let room = node.create_room_with_options(now, &user, description, invitees, options)?;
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
        if let Change::Remove(user) = &change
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

    /// Does what the operator's commands have queued, and joins or leaves open rooms as their local users require. A backup may list users
    /// of a room that the server left afterwards. Returns `false` if something has to be tried again.
    pub(super) async fn reconcile_local_users(&self) -> Result<bool> {
        let table = self.rooms.get_table().0;
        let query = move |connection: &_| {
            Ok((room_requests::list_requests(connection)?, plan_server_changes(connection, &table)?))
        };
        let (requests, server_changes) = self.database.read(query).await?;
        if requests.is_empty() && server_changes.is_empty() {
            return Ok(true);
        }
        let last_added_id = self.last_added_id.clone();
        let operation = move |node: &mut SqliteNode, now| {
            let (mut deferred_users, mut is_finished) = (Vec::new(), true);
            for request in &requests {
                let is_applied = request.action == RoomAction::Add
                    && last_added_id.fetch_max(request.id, Ordering::Relaxed) >= request.id;
                // One user's requests keep their order.
                if deferred_users.contains(&&request.user)
                    || !is_applied && is_temporary(apply_request(node, now, request))
                {
                    deferred_users.push(&request.user);
                } else if [RoomAction::Reclaim, RoomAction::Add].contains(&request.action) && may_recover_rooms(node) {
                    // More of the user's rooms may return. A server with an empty disk closes them only at its first contact.
                    is_finished = false;
                } else {
                    if request.action == RoomAction::Add
                        && node.get_storage_mut().read(|connection| is_older_than_rollback(connection, request.id))?
                    {
                        node.update_account(now, &request.user, AccountChange::Confirmed);
                    }
                    node.get_storage_mut().write(|connection| room_requests::delete_request(connection, request.id))?;
                }
            }
            is_finished &= deferred_users.is_empty();
            // The requests, or a client, may have changed the rooms meanwhile.
            let Some(table) = node.get_room_table().cloned() else { return Ok(false) };
            for (room, name, change) in
                node.get_storage_mut().read(|connection| plan_server_changes(connection, &table))?
            {
                is_finished &= !is_temporary(node.change_room(now, room, &name, change));
            }
            Ok(is_finished)
        };
        self.context.node.call(operation).await?
    }
}

/// Lists the joins and leaves after which this server is in just those open rooms that have a local user who is not removed.
fn plan_server_changes(
    connection: &Connection,
    table: &RoomTable,
) -> rusqlite::Result<Vec<(RoomId, Arc<str>, Change)>> {
    let (server, mut changes) = (table.get_server(), Vec::new());
    let member_rooms = rooms::list_member_rooms(connection)?.into_iter().filter_map(|id| table.get_room(id));
    for room in member_rooms.filter(|room| room.get_access() == Some(Access::Open) && !room.is_seeded()) {
        let is_present = room.has_server(server);
        if is_present && !room.has_removed_user(server) {
            continue;
        }
        let mut users = rooms::list_room_users(connection, room.get_id())?
            .into_iter()
            .map(|name| UserId { server, name: name.into() });
        match (users.find(|user| !room.is_removed(user)), is_present) {
            (Some(user), false) => changes.push((room.get_id(), user.name, Change::Join)),
            (None, true) => changes.push((room.get_id(), Arc::default(), Change::Leave)),
            _ => {}
        }
    }
    Ok(changes)
}

fn may_recover_rooms(node: &SqliteNode) -> bool {
    node.is_catching_up() || node.get_room_table().is_none_or(|table| table.are_private_rooms_closed())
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
    let state = node.get_room_table().and_then(|table| Some((table.get_room(room)?.clone(), table.get_server())));
    let is_removed = |name: &str| {
        state.as_ref().is_some_and(|(room, server)| room.is_removed(&UserId { server: *server, name: name.into() }))
    };
    if is_joining || local_users.iter().all(|name| **name == **user || is_removed(name)) {
        node.change_room(now, room, user, change)?;
    }
    Ok(node.get_storage_mut().write(|connection| rooms::set_member(connection, user, room, is_joining))?)
}

fn apply_request(
    node: &mut SqliteNode,
    now: Instant,
    RoomRequest { user, action, .. }: &RoomRequest,
) -> Result<(), SendError> {
    let is_closed = node.get_room_table().is_some_and(|table| table.are_all_private_rooms_closed());
    match *action {
        RoomAction::Reclaim if is_closed => return Err(RoomError::Closed.into()),
        RoomAction::Reclaim => node.update_account(now, user, AccountChange::Reclaimed(None)),
        RoomAction::Add => node.update_account(now, user, AccountChange::Added),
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
