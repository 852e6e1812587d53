//! All rooms that a server knows, with their indexes. A clone is a snapshot, and takes constant time.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use immutable_chunkmap::map::Map;
use immutable_chunkmap::set::Set;
use rustc_hash::FxBuildHasher;

use super::names::list_skeletons;
use super::{Access, AccountId, Membership, Room, UserId};
use thicket_base::message::{RoomId, ServerId};

/// A change after a snapshot copies one chunk of this many entries at each level of a tree.
const CHUNK_LENGTH: usize = 64;

/// The index lists a room under the hash of each of its terms. Lookups check their results, so a collision is harmless.
#[derive(Hash)]
enum Term<'a> {
    /// The room is open.
    Open,
    /// The room is private and has this user of the table's server.
    LocalUser(&'a str),
    /// The room is direct and has this user.
    DirectUser(&'a UserId),
    Skeleton(&'a str),
    KeyHint(u8),
}

fn hash_term(term: Term) -> u64 {
    FxBuildHasher.hash_one(term)
}

#[derive(Clone)]
pub struct RoomTable {
    pub(super) server: ServerId,
    rooms: Map<RoomId, Arc<Room>, CHUNK_LENGTH>,
    index: Set<(u64, RoomId), CHUNK_LENGTH>,
    pub(super) are_private_rooms_closed: bool,
    /// The private rooms that stay closed when the others open, because a message of one of their servers is missing.
    pub(super) closed_rooms: Set<RoomId, CHUNK_LENGTH>,
    pub(super) revision: u64,
}

impl std::fmt::Debug for RoomTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "RoomTable with {} rooms", self.rooms.len())
    }
}

impl RoomTable {
    pub fn new(server: ServerId) -> Self {
        Self {
            server,
            rooms: Map::new(),
            index: Set::new(),
            are_private_rooms_closed: false,
            closed_rooms: Set::new(),
            revision: 0,
        }
    }

    pub fn get_server(&self) -> ServerId {
        self.server
    }

    /// Returns a number that rises with each change, until the protocol restarts.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns whether any room [is closed](Self::is_closed).
    pub fn are_private_rooms_closed(&self) -> bool {
        self.are_private_rooms_closed || self.closed_rooms.len() > 0
    }

    /// Returns whether the server's disk was rolled back, so that the table may lack leaves of its own users, and whole rooms.
    pub fn are_all_private_rooms_closed(&self) -> bool {
        self.are_private_rooms_closed
    }

    /// Returns whether `room` is private and may lack an exit that the server knew of before a rollback.
    pub fn is_closed(&self, room: &Room) -> bool {
        room.is_private() && (self.are_private_rooms_closed || self.closed_rooms.contains(&room.id))
    }

    /// Lists the rooms that have stayed closed, and that this server's user `name`, who has `account`, seems to be in.
    pub fn list_closed_rooms(&self, name: &Arc<str>, account: AccountId) -> Vec<RoomId> {
        let user = UserId { server: self.server, name: name.clone() };
        let has_user = |id: &RoomId| {
            self.get_room(*id)
                .and_then(|room| room.get_account_membership(&user, account))
                .is_some_and(Membership::is_reachable)
        };
        self.closed_rooms.into_iter().copied().filter(has_user).collect()
    }

    pub fn get_room(&self, room: RoomId) -> Option<&Arc<Room>> {
        self.rooms.get(&room)
    }

    pub fn list_rooms(&self) -> impl Iterator<Item = &Arc<Room>> {
        self.rooms.into_iter().map(|(_, room)| room)
    }

    /// Lists the rooms whose history is truncated, and which this server may have left before it joined them. Their missing
    /// messages may follow those that it has from its earlier membership.
    pub fn list_interrupted_rooms(&self) -> impl Iterator<Item = RoomId> {
        let rooms = self.list_rooms().filter(|room| room.local.truncation.is_some());
        rooms.filter(|room| room.state.count_exits(self.server) > 0).map(|room| room.id)
    }

    /// Returns the membership of this server's user `name`, who has `account`, in the private room `room`.
    pub fn get_local_membership(&self, room: &Room, name: &Arc<str>, account: AccountId) -> Option<Membership> {
        let user = UserId { server: self.server, name: name.clone() };
        room.get_account_membership(&user, account).filter(|_| room.is_private() && !self.is_closed(room))
    }

    pub fn list_open_rooms(&self) -> impl Iterator<Item = &Arc<Room>> {
        self.find_rooms(Term::Open).filter(|room| room.get_access() == Some(Access::Open))
    }

    /// Lists the private rooms that this server's user `name` is or was in, with any account.
    pub fn list_user_rooms(&self, name: &Arc<str>) -> impl Iterator<Item = &Arc<Room>> {
        let user = UserId { server: self.server, name: name.clone() };
        self.find_rooms(Term::LocalUser(name)).filter(move |room| room.state.find_member(&user).is_some())
    }

    pub fn list_direct_rooms<'a>(&'a self, user: &'a UserId) -> impl Iterator<Item = &'a Arc<Room>> {
        self.find_rooms(Term::DirectUser(user)).filter(|room| room.state.find_member(user).is_some())
    }

    /// Lists the rooms whose name looks like `name`.
    pub fn list_rooms_by_name(&self, name: &str) -> Vec<&Arc<Room>> {
        let skeletons = list_skeletons(name);
        let mut rooms: Vec<_> = skeletons.iter().flat_map(|text| self.find_rooms(Term::Skeleton(text))).collect();
        rooms.sort_by_key(|room| room.id);
        rooms.dedup_by_key(|room| room.id);
        rooms.retain(|room| room.get_description().is_some_and(|other| super::are_confusable(&other.name, name)));
        rooms
    }

    pub(super) fn list_rooms_by_key_hint(&self, hint: u8) -> impl Iterator<Item = &Arc<Room>> {
        self.find_rooms(Term::KeyHint(hint))
    }

    fn find_rooms<'a>(&'a self, term: Term) -> impl Iterator<Item = &'a Arc<Room>> + use<'a> {
        let hash = hash_term(term);
        self.index.range((hash, RoomId(0))..=(hash, RoomId(u64::MAX))).filter_map(|(_, room)| self.rooms.get(room))
    }

    /// Adds or replaces a room. A room only gains terms, so none is removed from the index.
    pub(super) fn insert_room(&mut self, room: Room) {
        let previous = self.rooms.get(&room.id).cloned();
        let mut hashes = Vec::from_iter(room.keys.iter().map(|key| hash_term(Term::KeyHint(key.get_hint()))));
        let has_new_description = previous.is_none_or(|previous| previous.get_description() != room.get_description());
        if let Some(description) = room.get_description().filter(|_| has_new_description) {
            hashes.extend((description.access == Access::Open).then(|| hash_term(Term::Open)));
            let skeletons = (description.access != Access::Direct).then(|| list_skeletons(&description.name));
            hashes.extend(skeletons.iter().flatten().map(|text| hash_term(Term::Skeleton(text))));
        }
        for user in room.state.list_users().map(|member| &member.user).filter(|_| room.is_private()) {
            hashes.extend((user.server == self.server).then(|| hash_term(Term::LocalUser(&user.name))));
            hashes.extend((room.get_access() == Some(Access::Direct)).then(|| hash_term(Term::DirectUser(user))));
        }
        for entry in hashes.into_iter().map(|hash| (hash, room.id)) {
            if !self.index.contains(&entry) {
                self.index.insert_cow(entry);
            }
        }
        self.rooms.insert_cow(room.id, Arc::new(room));
        self.revision += 1;
    }
}
