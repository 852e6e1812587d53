//! Looks up rooms and their members, among the configured rooms and in the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use thicket_core::directory::{Access, Membership, UserId, get_creator};
use thicket_core::{RoomId, ServerId};
use thicket_store::client::rooms;

use super::directory_state::DirectoryState;
use super::{Database, Error, MemberView, Result, RoomView, Session, UserAddress, lock_mutex};
use crate::ServerContext;

/// Owns the directory.
pub struct Rooms {
    context: ServerContext,
    database: Arc<Database>,
    directory: Mutex<DirectoryState>,
}

impl Rooms {
    pub(super) fn new(context: ServerContext, database: Arc<Database>) -> Self {
        Self { directory: Mutex::new(DirectoryState::new(context.server_id)), context, database }
    }

    pub(super) fn lock_directory(&self) -> MutexGuard<'_, DirectoryState> {
        lock_mutex(&self.directory)
    }

    pub(super) fn get_directory_version(&self) -> u64 {
        self.lock_directory().version
    }

    pub(super) async fn load_directory(self: &Arc<Self>) -> Result<()> {
        self.database
            .read_with(self, move |lookup, connection| {
                let apply_message = |message| lookup.lock_directory().apply_message(&message);
                rooms::scan_directory_records(connection, lookup.context.server_id, apply_message)?;
                let directory = &mut lookup.lock_directory().directory;
                for room in rooms::list_created_timeline_rooms(connection)? {
                    if directory.lacks_local_users(room) {
                        for name in rooms::list_authors(connection, lookup.context.server_id, room)? {
                            directory.record_author(room, name.into());
                        }
                    }
                }
                Ok(())
            })
            .await
    }

    /// Returns the identifier of `room` in the native API: a configured room's name, or `CREATOR-NONCE`.
    pub fn format_room(&self, room: RoomId) -> String {
        match room.get_configured_index() {
            Some(index) => {
                self.context.node.get_roster().rooms.get(index).map(|room| room.name.clone()).unwrap_or_default()
            }
            None => format!("{}-{:08x}", get_creator(room).0, room.0 as u32),
        }
    }

    /// Finds a room that `session` can see by its identifier, or else by its name.
    pub fn resolve_room(&self, session: &Session, text: &str) -> Result<RoomId> {
        let parse_id = || {
            let (creator, nonce) = text.split_once('-')?;
            let room = RoomId::from_creator(ServerId(creator.parse().ok()?), u32::from_str_radix(nonce, 16).ok()?);
            self.describe_room(session, room).ok().map(|view| view.id)
        };
        if let Some(room) = self.context.node.get_roster().find_room(text).or_else(parse_id) {
            return Ok(room);
        }
        match &self.list_rooms(session).iter().filter(|room| room.name == text).collect::<Vec<_>>()[..] {
            [] => Err(Error::NotFound(format!("room {text:?} is unknown"))),
            [room] => Ok(room.id),
            _ => Err(Error::Conflict(format!("several rooms are named {text:?}; use the room's identifier"))),
        }
    }

    /// Finds `user` of the server named `server`. Whether the user exists is known only to that server.
    pub fn resolve_user(&self, user: &str, server: &str) -> Result<UserId> {
        let id = self.context.node.get_roster().find_server(server);
        let server = id.ok_or_else(|| {
            Error::NotFound(format!("server {server:?} is not in the roster")).with_reason("unknown_server")
        })?;
        Ok(UserId { server, name: user.into() })
    }

    pub(super) fn get_address(&self, server: ServerId, user: &str) -> UserAddress {
        UserAddress { user: user.to_owned(), server: self.context.node.get_roster().get_server_name(server) }
    }

    pub fn get_own_address(&self, session: &Session) -> Result<UserAddress> {
        Ok(self.get_address(self.context.server_id, session.get_user()?))
    }

    pub(super) fn list_server_rooms(&self) -> BTreeMap<RoomId, Membership> {
        let roster = self.context.node.get_roster();
        let configured =
            roster.rooms.iter().enumerate().filter(|(_, room)| room.servers.contains(&self.context.config.name));
        let directory = &self.lock_directory().directory;
        let created = directory.list_rooms().map(|(id, _)| id).filter(|&id| directory.is_subscribed(id));
        let rooms = configured.map(|(index, _)| RoomId::from_configured_index(index)).chain(created);
        rooms.map(|room| (room, Membership::Joined)).collect()
    }

    /// `open_rooms` are the user's configured and open rooms.
    pub(super) fn list_user_rooms(&self, user: &Arc<str>, open_rooms: Vec<RoomId>) -> BTreeMap<RoomId, Membership> {
        let open_rooms = open_rooms.into_iter().map(|room| (room, Membership::Joined));
        self.lock_directory().directory.list_private_rooms(user).chain(open_rooms).collect()
    }

    /// Lists the rooms that `session` has joined, is invited to, or can join.
    pub fn list_rooms(&self, session: &Session) -> Vec<RoomView> {
        let configured = (0..self.context.node.get_roster().rooms.len()).map(RoomId::from_configured_index);
        let created: Vec<_> = self.lock_directory().directory.list_rooms().map(|(id, _)| id).collect();
        configured.chain(created).filter_map(|room| self.find_room_view(session, room)).collect()
    }

    /// Lists the rooms that `session` may ever have been in: those that it can see, and the private ones that it left.
    pub fn list_disclosed_rooms(&self, session: &Session) -> Vec<RoomId> {
        let mut rooms: BTreeSet<_> = self.list_rooms(session).iter().map(|room| room.id).collect();
        if let Some(name) = session.user.clone() {
            let user = UserId { server: self.context.server_id, name };
            let directory = &self.lock_directory().directory;
            rooms.extend(directory.list_rooms().filter_map(|(id, room)| room.get_membership(&user).map(|_| id)));
        }
        rooms.into_iter().collect()
    }

    /// A private room is reported as unknown to those who are not in it.
    pub fn describe_room(&self, session: &Session, room: RoomId) -> Result<RoomView> {
        let describe_error = || Error::NotFound(format!("room {:?} is unknown on this server", self.format_room(room)));
        self.find_room_view(session, room).ok_or_else(describe_error)
    }

    pub fn describe_joined_room(&self, session: &Session, room: RoomId) -> Result<RoomView> {
        let view = self.describe_room(session, room)?;
        if !session.has_joined(room) {
            return Err(Error::Forbidden(format!("room {:?} has not been joined", view.name)));
        }
        Ok(view)
    }

    fn find_room_view(&self, session: &Session, id: RoomId) -> Option<RoomView> {
        let roster = self.context.node.get_roster();
        let membership = session.rooms.get(&id).copied().unwrap_or(Membership::Left);
        let (name, access, urgent, server_count) = if let Some(index) = id.get_configured_index() {
            let room = roster.rooms.get(index).filter(|room| room.servers.contains(&self.context.config.name))?;
            (room.name.clone(), Access::Open, room.urgent, room.servers.len())
        } else {
            let directory = &self.lock_directory().directory;
            let room = directory.get_room(id)?;
            let description = room.get_description()?;
            let name = if description.access == Access::Direct {
                let is_peer =
                    |user: &UserId| user.server != self.context.server_id || Some(&user.name) != session.user.as_ref();
                let (peer, _) = room.list_users().find(|(user, _)| is_peer(user))?;
                format!("{}@{}", peer.name, roster.get_server_name(peer.server))
            } else {
                description.name.clone()
            };
            (name, description.access, description.is_urgent, room.list_servers().len())
        };
        let is_visible = access == Access::Open || membership != Membership::Left;
        is_visible.then(|| RoomView { room: self.format_room(id), name, access, urgent, membership, server_count, id })
    }

    /// Returns the names of the servers that are in `room`.
    pub fn list_room_servers(&self, room: RoomId) -> Vec<String> {
        let roster = self.context.node.get_roster();
        if let Some(index) = room.get_configured_index() {
            return roster.rooms.get(index).map(|room| room.servers.clone()).unwrap_or_default();
        }
        let servers =
            self.lock_directory().directory.get_room(room).map_or_else(BTreeSet::new, |room| room.list_servers());
        servers.into_iter().map(|server| roster.get_server_name(server)).collect()
    }

    /// A gap is shown in each room that its origin is in.
    pub fn is_server_in_room(&self, server: ServerId, room: RoomId) -> bool {
        self.list_room_servers(room).contains(&self.context.node.get_roster().get_server_name(server))
    }

    /// Lists all users of a private room, and the local users of any other.
    pub async fn list_members(&self, room: &RoomView) -> Result<Vec<MemberView>> {
        let id = room.id;
        let build_view =
            |server, name: &str, membership| MemberView { address: self.get_address(server, name), membership };
        if room.access == Access::Open {
            let names = self.database.read(move |connection| rooms::list_room_users(connection, id)).await?;
            return Ok(names.iter().map(|name| build_view(self.context.server_id, name, Membership::Joined)).collect());
        }
        let directory = &self.lock_directory().directory;
        let users = directory.get_room(id).into_iter().flat_map(|room| room.list_users());
        Ok(users.map(|(user, membership)| build_view(user.server, &user.name, membership)).collect())
    }
}
