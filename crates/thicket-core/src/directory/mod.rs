//! The rooms created at run time and their members.
//!
//! The state is a function of the set of records applied, whatever their order and however often each is applied.
//! The exception is a server's own membership and that of its users, until it has sent a correction; see `recovery`.
//! Every server knows the open rooms and their servers, but not their users, so a user joins an open room that its
//! server is in at no cost. The name and the users of a private room travel only inside it.
//!
//! A server's own log declares each of its joins before the first message that it sends in the room. After a disk loss that
//! log returns first, so the server and its users are in their rooms before any message of those rooms is shown.
//!
//! The application passes every shown or held message to [`Directory::apply_message`], again in the order of storage after
//! a restart, and keeps [`Directory::set_lineage`] current. For each room that these return, it sends
//! [`Directory::plan_corrections`] and calls [`Subscription::update_node`]. It makes a change with
//! [`Directory::plan_change`] and [`Plan::send_records`], and sends [`Directory::plan_implicit_join`] before a user's text.

mod authors;
mod change;
mod record;
mod recovery;
mod subscription;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use change::{Change, ChangeError, Plan};
use record::{Declaration, Record};
pub use recovery::Lineage;
use recovery::RoomHistories;
use serde::{Deserialize, Serialize};
pub use subscription::{HistoryScope, Subscription};

use crate::message::{MAX_USER_NAME_BYTES, Message, MessageId, MessageKind, RoomId, ServerId};

/// The limit for the names of rooms and users.
pub const MAX_NAME_BYTES: usize = MAX_USER_NAME_BYTES;

/// Returns whether `name` has 1 to [`MAX_NAME_BYTES`] bytes, no control character and no surrounding white space.
pub fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && name.trim() == name && !name.contains(char::is_control)
}

/// Returns the server that created `room`, for which [`RoomId::is_created`] holds.
pub fn get_creator(room: RoomId) -> ServerId {
    ServerId((room.0 >> 32).wrapping_sub(1) as u16)
}

/// Returns the room to which `message` subscribes `server`, as an invitation or as that server's own creation or join.
pub(crate) fn find_subscribed_room(message: &Message, server: ServerId) -> Option<RoomId> {
    match decode_record(message)? {
        Record::InviteServer { room, server: invited } => (invited == server).then_some(room),
        _ if message.id.log.origin != server => None,
        Record::Announce { nonce, .. } => Some(RoomId::from_creator(server, nonce)),
        Record::DeclareServer { room, declaration, .. } => declaration.is_joined.then_some(room),
        Record::Describe(_) => Some(message.room),
        Record::DeclareUser(declaration) => declaration.is_joined.then_some(message.room),
        Record::InviteUser(_) => None,
    }
}

/// Returns `None` unless `message` is a valid record in the room in which its type travels.
fn decode_record(message: &Message) -> Option<Record> {
    let record = (message.kind == MessageKind::Directory).then(|| Record::decode(&message.payload.bytes))?;
    record.filter(|record| record.is_global() == (message.room == RoomId::FEDERATION))
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UserId {
    pub server: ServerId,
    pub name: Arc<str>,
}

/// Who may join a room. Rooms that are not open are *private*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Open,
    InviteOnly,
    /// Two users. The invited one is joined without having to accept.
    Direct,
}

/// What is fixed when a room is created.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Description {
    /// Empty for a direct room.
    pub name: String,
    pub access: Access,
    /// Whether every message in the room is urgent.
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    Invited,
    Joined,
    Left,
}

/// An observed-remove flag: leaving cancels only the invitations that the member had seen.
#[derive(Clone, Debug, Default, PartialEq)]
struct Member {
    invitations: BTreeSet<MessageId>,
    declaration: Declaration,
}

impl Member {
    const CREATOR: Declaration =
        Declaration { version: 0, is_joined: true, answered_count: 0, is_correction: false, earlier_logs: [None; _] };

    fn merge_declaration(&mut self, declaration: Declaration) {
        self.declaration = self.declaration.max(declaration);
    }

    fn get_membership(&self) -> Membership {
        if self.declaration.is_joined {
            Membership::Joined
        } else if self.invitations.len() > self.declaration.answered_count as usize {
            Membership::Invited
        } else {
            Membership::Left
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Room {
    description: Option<Description>,
    /// May be known before `description`.
    is_open: bool,
    /// For a private room, only the entry of this server is complete.
    servers: BTreeMap<ServerId, Member>,
    users: BTreeMap<UserId, Member>,
}

impl Room {
    /// Returns `None` until the creator's record has arrived.
    pub fn get_description(&self) -> Option<&Description> {
        self.description.as_ref()
    }

    /// Returns `false` until a record says that the room is open.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Returns `None` if `user` was never in this room, and for every user of an open room. Until the description has
    /// arrived, it also does so for a user who has not declared a join.
    pub fn get_membership(&self, user: &UserId) -> Option<Membership> {
        let access = self.description.as_ref().map(|description| description.access);
        match (self.users.get(user)?.get_membership(), access) {
            (Membership::Joined, _) | (Membership::Invited, Some(Access::Direct)) => Some(Membership::Joined),
            (membership, access) => access.and(Some(membership)),
        }
    }

    /// A user's join implies an invitation of its server, which after a disk loss returns later.
    fn has_server(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|member| member.get_membership() != Membership::Left)
            || self.users.iter().any(|(user, member)| user.server == server && member.declaration.is_joined)
    }

    /// Lists the past and present users of a private room.
    pub fn list_users(&self) -> impl Iterator<Item = (&UserId, Membership)> {
        self.users.keys().filter_map(|user| Some((user, self.get_membership(user)?)))
    }

    /// Returns the servers at which a message sent now is due.
    pub fn list_servers(&self) -> BTreeSet<ServerId> {
        let is_present = |member: &Member| member.get_membership() != Membership::Left;
        if self.is_open {
            self.servers.iter().filter(|(_, member)| is_present(member)).map(|(server, _)| *server).collect()
        } else {
            self.users.iter().filter(|(_, member)| is_present(member)).map(|(user, _)| user.server).collect()
        }
    }
}

/// One server's view of the rooms created at run time.
#[derive(Clone, Debug, PartialEq)]
pub struct Directory {
    server: ServerId,
    rooms: BTreeMap<RoomId, Room>,
    own_declarations: BTreeMap<RoomId, RoomHistories>,
    lineage: Lineage,
    /// See `authors`.
    undeclared_authors: BTreeSet<(RoomId, Arc<str>)>,
}

impl Directory {
    pub fn new(server: ServerId) -> Self {
        let (rooms, own_declarations, lineage, undeclared_authors) = Default::default();
        Self { server, rooms, own_declarations, lineage, undeclared_authors }
    }

    pub fn get_room(&self, room: RoomId) -> Option<&Room> {
        self.rooms.get(&room)
    }

    pub fn list_rooms(&self) -> impl Iterator<Item = (RoomId, &Room)> {
        self.rooms.iter().map(|(id, room)| (*id, room))
    }

    /// Returns whether this server is to receive the messages of `room`.
    pub fn is_subscribed(&self, room: RoomId) -> bool {
        self.get_room(room).is_some_and(|room| room.has_server(self.server))
    }

    /// Returns the membership of this server's user `name` in the private room `room`.
    pub fn get_local_membership(&self, room: RoomId, name: &Arc<str>) -> Membership {
        let user = UserId { server: self.server, name: name.clone() };
        let membership = self.get_room(room).and_then(|room| room.get_membership(&user));
        membership.filter(|_| self.is_subscribed(room)).unwrap_or(Membership::Left)
    }

    /// Returns the room that `message` is about, unless it is not a valid record or does not concern this server.
    pub fn apply_message(&mut self, message: &Message) -> Option<RoomId> {
        let record = decode_record(message)?;
        let origin = message.id.log.origin;
        let (id, is_relevant) = match record {
            Record::Announce { nonce, .. } => (RoomId::from_creator(origin, nonce), true),
            Record::DeclareServer { room, is_open, .. } => (room, is_open || origin == self.server),
            Record::InviteServer { room, server } => (room, server == self.server || origin == self.server),
            Record::Describe(_) => (message.room, origin == get_creator(message.room)),
            Record::InviteUser(_) | Record::DeclareUser(_) => (message.room, true),
        };
        if !is_relevant || !id.is_created() {
            return None;
        }

        let declared = match record {
            Record::DeclareServer { declaration, .. } => Some((None, declaration)),
            Record::DeclareUser(declaration) => Some((Some(message.user.clone()), declaration)),
            _ => None,
        };
        let room = self.rooms.entry(id).or_default();
        room.servers.entry(get_creator(id)).or_default().merge_declaration(Member::CREATOR);
        let origin_member = room.servers.entry(origin).or_default();
        let author = UserId { server: origin, name: message.user.clone() };
        match record {
            Record::Announce { name, is_urgent, .. } => {
                room.is_open = true;
                room.description =
                    room.description.take().max(Some(Description { name, access: Access::Open, is_urgent }));
            }
            Record::DeclareServer { is_open, declaration, .. } => {
                room.is_open |= is_open;
                origin_member.merge_declaration(declaration);
            }
            Record::InviteServer { server, .. } => {
                room.servers.entry(server).or_default().invitations.insert(message.id);
            }
            Record::Describe(description) => {
                room.description = room.description.take().max(Some(description));
                room.users.entry(author).or_default().merge_declaration(Member::CREATOR);
            }
            Record::InviteUser(user) => {
                room.users.entry(user).or_default().invitations.insert(message.id);
            }
            Record::DeclareUser(declaration) => room.users.entry(author).or_default().merge_declaration(declaration),
        }
        if let Some((user, declaration)) = declared.filter(|_| origin == self.server) {
            let history = self.own_declarations.entry(id).or_default().entry(user).or_default();
            history.add_declaration(message.id.log.incarnation, declaration);
            self.resolve_own_declarations(id);
        }
        Some(id)
    }
}
