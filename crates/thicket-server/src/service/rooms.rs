//! Looks up rooms and their members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use thicket_core::directory::{Access, Membership, Room, RoomError, RoomTable, UserId, normalize_user_name};
use thicket_core::{RoomId, ServerId};
use thicket_store::client::rooms;
use thicket_store::rusqlite::{self, Connection};

use super::profiles::find_display_name;
use super::{Database, Error, MemberView, Result, RoomView, Session, UserAddress};
use crate::ServerContext;
use crate::room_names::{self, LookupError, Viewer};

/// Reads the directory's table of rooms.
pub struct Rooms {
    context: ServerContext,
    database: Arc<Database>,
}

impl Rooms {
    pub(super) fn new(context: ServerContext, database: Arc<Database>) -> Self {
        Self { context, database }
    }

    pub(super) fn get_server_id(&self) -> ServerId {
        self.context.server_id
    }

    /// Returns the rooms, and their [`AccessVersion::directory`](super::session::AccessVersion).
    pub(super) fn get_table(&self) -> (RoomTable, u64) {
        self.context.node.get_room_table()
    }

    /// Blocks until [`Self::get_table`] is at least as recent as every read of the database so far, and returns its version.
    pub(super) fn wait_for_table(&self) -> u64 {
        self.context.node.wait_for_room_table()
    }

    fn find_room(&self, room: RoomId) -> Option<Arc<Room>> {
        self.get_table().0.get_room(room).cloned()
    }

    /// Returns the identifier of `room` in the native API.
    pub fn format_room(&self, room: RoomId) -> String {
        room_names::format_room(&self.context.node.get_roster(), room)
    }

    fn call_with_viewer<T>(&self, session: &Session, operation: impl FnOnce(Viewer) -> T) -> T {
        operation(Viewer {
            table: &session.table,
            roster: &self.context.node.get_roster(),
            server: session.server,
            user: session.user.as_deref(),
            is_service: session.account.is_none(),
            is_visible: &|room| is_visible(session, room),
            has_joined: &|room| session.has_joined(room.get_id()),
        })
    }

    /// Finds a room that `session` can see by its identifier, or else by its name.
    pub fn resolve_room(&self, session: &Session, text: &str) -> Result<RoomId> {
        self.call_with_viewer(session, |viewer| room_names::find_room(&viewer, text)).map_err(|error| match error {
            LookupError::Unknown(_)
                if session.table.are_all_private_rooms_closed() || session.are_private_rooms_closed() =>
            {
                RoomError::Closed.into()
            }
            LookupError::Unknown(_) => Error::NotFound(error.to_string()),
            LookupError::Ambiguous(..) => Error::Conflict(error.to_string()),
        })
    }

    /// Like [`Self::resolve_room`], but a seeded room's name selects it unless the user is invited to a room of that name. The
    /// user cannot mean to join one that they are in or have left.
    pub fn resolve_room_to_join(&self, session: &Session, text: &str) -> Result<RoomId> {
        let is_invited = |room: &&Arc<Room>| session.get_membership(room) == Membership::Invited;
        match self.context.node.get_roster().find_room(text).and_then(|room| session.table.get_room(room)) {
            Some(room)
                if is_visible(session, room) && !session.table.list_rooms_by_name(text).iter().any(is_invited) =>
            {
                Ok(room.get_id())
            }
            _ => self.resolve_room(session, text),
        }
    }

    /// Returns whether `text` identifies or names `room`, even if `session` cannot see it any more.
    pub fn has_name(&self, session: &Session, room: RoomId, text: &str) -> bool {
        let is_visible = &|other: &Room| other.get_id() == room;
        self.format_room(room) == text
            || self.call_with_viewer(session, |viewer| room_names::find_room(&Viewer { is_visible, ..viewer }, text))
                == Ok(room)
    }

    /// Returns whether an administrator has removed the user with `address` from `room`.
    pub fn is_removed(&self, room: RoomId, address: &UserAddress) -> bool {
        let server = self.context.node.get_roster().find_server(&address.server);
        let user = server.map(|server| UserId { server, name: address.user.as_str().into() });
        self.find_room(room).zip(user).is_some_and(|(room, user)| room.is_removed(&user))
    }

    pub fn resolve_server(&self, server: &str) -> Result<ServerId> {
        let roster = self.context.node.get_roster();
        let id = roster.find_server(server).or_else(|| roster.find_server(&server.trim().to_lowercase()));
        id.ok_or_else(|| {
            Error::NotFound(format!("server {server:?} is not in the roster")).with_reason("unknown_server")
        })
    }

    /// Finds `user` of the server named `server`. Whether the user exists is known only to that server.
    pub fn resolve_user(&self, user: &str, server: &str) -> Result<UserId> {
        let server = self.resolve_server(server)?;
        if user.contains('@') {
            let message = format!("user is {user:?}, but must be one name, without '@'");
            return Err(Error::Invalid(message).with_reason("invalid_name"));
        }
        let name = normalize_user_name(user)
            .map_err(|error| Error::Invalid(format!("user: {error}")).with_reason("invalid_name"))?;
        Ok(UserId { server, name: name.into() })
    }

    pub(super) fn get_address(&self, server: ServerId, user: &str) -> UserAddress {
        UserAddress { user: user.to_owned(), server: self.context.node.get_roster().get_server_name(server) }
    }

    pub fn get_own_address(&self, session: &Session) -> Result<UserAddress> {
        Ok(self.get_address(self.context.server_id, session.get_user()?))
    }

    /// Lists the rooms that `session` has joined, is invited to, or can join.
    pub fn list_rooms(&self, session: &Session) -> Vec<RoomView> {
        let ids: BTreeSet<_> =
            session.table.list_open_rooms().map(|room| room.get_id()).chain(session.list_rooms()).collect();
        ids.into_iter().filter_map(|room| self.find_room_view(session, room)).collect()
    }

    /// Lists the rooms that `session` may ever have been in: those that it can see, and the private ones that it left.
    pub fn list_disclosed_rooms(&self, session: &Session) -> Vec<RoomId> {
        let private_rooms = session.user.iter().flat_map(|name| session.table.list_user_rooms(name));
        let rooms = session.table.list_open_rooms().chain(private_rooms).map(|room| room.get_id());
        BTreeSet::from_iter(rooms.chain(session.list_rooms())).into_iter().collect()
    }

    /// A private room is reported as unknown to those who are not in it.
    pub fn describe_room(&self, session: &Session, room: RoomId) -> Result<RoomView> {
        self.find_room_view(session, room).ok_or_else(|| {
            match session.table.are_all_private_rooms_closed() || session.list_closed_rooms().contains(&room) {
                true => RoomError::Closed.into(),
                false => Error::NotFound(format!("room {:?} is unknown on this server", self.format_room(room))),
            }
        })
    }

    pub fn describe_joined_room(&self, session: &Session, room: RoomId) -> Result<RoomView> {
        let view = self.describe_room(session, room)?;
        match view.membership {
            Membership::Joined => Ok(view),
            Membership::Removed => Err(RoomError::Removed(session.get_user()?.clone()).into()),
            _ => Err(Error::Forbidden(format!("room {:?} has not been joined", view.name))),
        }
    }

    fn find_room_view(&self, session: &Session, id: RoomId) -> Option<RoomView> {
        let room = session.table.get_room(id).filter(|room| is_visible(session, room))?;
        let (roster, description, user) =
            (self.context.node.get_roster(), room.get_description()?, session.get_user_id());
        let peer = room.find_peer(session.server, session.user.as_deref());
        Some(RoomView {
            room: room_names::format_room(&roster, id),
            path_id: room_names::format_path_id(&roster, id),
            name: room_names::get_room_name(&roster, room, session.server, session.user.as_deref())?,
            access: description.access,
            urgent: description.is_urgent,
            membership: session.get_membership(room),
            server_count: room.count_servers(),
            restricted: room.is_restricted(),
            signed: room.is_signed(),
            hides_earlier_messages: room.hides_earlier_messages(),
            administrator: user.as_ref().is_some_and(|user| room.is_administrator(user)),
            may_post: user.is_some_and(|user| room.may_post(&user)),
            seeded: room.is_seeded(),
            peer_membership: peer.and_then(|peer| room.get_membership(peer)),
            id,
        })
    }

    /// Returns the names of the servers that are in `room`.
    pub fn list_room_servers(&self, room: RoomId) -> Vec<String> {
        let (roster, servers) = (self.context.node.get_roster(), self.find_room(room).map(|room| room.list_servers()));
        servers.into_iter().flatten().map(|server| roster.get_server_name(server)).collect()
    }

    /// Returns the other servers that have users in the private room `room`, of whom none can read it. The value tells
    /// whether one of those users is meant to: an invitee whose account is unknown or disabled, or the peer of a direct room.
    pub(super) fn list_unreachable_servers(&self, room: RoomId) -> BTreeMap<ServerId, bool> {
        let Some(room) = self.find_room(room).filter(|room| room.is_private()) else { return BTreeMap::new() };
        let (mut servers, mut reachable_servers) =
            (BTreeMap::<_, bool>::new(), BTreeSet::from([self.context.server_id]));
        for member in room.list_members() {
            reachable_servers
                .extend(member.membership.filter(|membership| membership.is_reachable()).map(|_| member.user.server));
            *servers.entry(member.user.server).or_default() |= room.get_access() == Some(Access::Direct)
                || matches!(member.membership, Some(Membership::Unknown | Membership::Disabled));
        }
        servers.retain(|server, _| !reachable_servers.contains(server));
        servers
    }

    /// For an administrator of an invite-only room, lists the invitees whose servers have no such account.
    pub fn list_unknown_invitees(&self, view: &RoomView) -> Vec<UserAddress> {
        let room = self.find_room(view.id).filter(|_| view.access == Access::InviteOnly && view.administrator);
        let members = room.into_iter().flat_map(|room| room.list_members());
        let unknown = members.filter(|member| member.membership == Some(Membership::Unknown));
        unknown.map(|member| self.get_address(member.user.server, &member.user.name)).collect()
    }

    /// A gap is shown in each room that its origin is or was in.
    pub fn is_server_in_room(&self, server: ServerId, room: RoomId) -> bool {
        self.find_room(room).is_some_and(|room| room.list_past_servers().contains(&server))
    }

    /// Lists all users of a private room. For an open room, lists the local users and those with a role or a removal.
    pub async fn list_members(self: &Arc<Self>, view: &RoomView) -> Result<Vec<MemberView>> {
        let Some(room) = self.find_room(view.id) else { return Ok(Vec::new()) };
        let is_open = view.access == Access::Open;
        self.database.read_with(self, move |rooms, connection| rooms.query_members(connection, &room, is_open)).await
    }

    fn query_members(&self, connection: &Connection, room: &Room, is_open: bool) -> rusqlite::Result<Vec<MemberView>> {
        let server = self.context.server_id;
        let mut local_revisions =
            if is_open { rooms::list_member_revisions(connection, room.get_id())? } else { BTreeMap::new() };
        let mut members = Vec::new();
        for member in room.list_members() {
            let is_local = member.user.server == server;
            // Another server does not report who joins an open room, so its administrators and posters count as joined.
            let local_revision = if is_local { local_revisions.remove(&*member.user.name) } else { None };
            let is_joined = local_revision.is_some() || !is_local && (member.is_administrator || member.is_poster);
            members.push(MemberView {
                address: self.get_address(member.user.server, &member.user.name),
                display_name: find_display_name(connection, server, member.user.server, &member.user.name)?,
                membership: member.membership.unwrap_or(if is_joined { Membership::Joined } else { Membership::Left }),
                administrator: member.is_administrator,
                poster: member.is_poster,
                inviter: member.inviter.map(|user| self.get_address(user.server, &user.name)),
                unverified: false,
                revision: member.revision.wrapping_add(local_revision.unwrap_or(0)),
            });
        }
        for (name, revision) in local_revisions {
            members.push(MemberView {
                revision,
                administrator: room.is_administrator(&UserId { server, name: name.as_str().into() }),
                ..MemberView::from_joined_user(
                    self.get_address(server, &name),
                    find_display_name(connection, server, server, &name)?,
                )
            });
        }
        Ok(members)
    }
}

pub(super) fn is_visible(session: &Session, room: &Room) -> bool {
    match room.get_access() {
        Some(Access::Open) => !room.is_seeded() || room.has_server(session.server),
        Some(_) => session.get_membership(room).is_reachable(),
        None => false,
    }
}
