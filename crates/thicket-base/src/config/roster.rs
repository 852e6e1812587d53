//! The servers and rooms that the coalition's key has signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Key;
use crate::message::{RoomId, ServerId};

/// What the coalition's key has said about servers and rooms.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Roster {
    /// By server index.
    pub servers: Vec<RosterServer>,
    /// A configured room without an entry has no administrator and no restrictions.
    pub rooms: Vec<Arc<RoomSeed>>,
    /// The public keys that servers had before, which verify their earlier signatures and unwrap their earlier room keys.
    pub replaced_keys: Vec<(ServerId, Key)>,
}

impl Roster {
    pub fn list_replaced_keys(&self, server: ServerId) -> impl Iterator<Item = &Key> {
        self.replaced_keys.iter().filter(move |(owner, _)| *owner == server).map(|(_, key)| key)
    }

    pub fn get_server(&self, server: ServerId) -> Option<&RosterServer> {
        self.servers.get(usize::from(server.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RosterServer {
    pub public_key: Key,
    /// Rises whenever `public_key` changes.
    pub version: u16,
    pub is_retired: bool,
}

/// An open room whose servers and administrators the coalition's key names.
#[derive(Clone, Debug, PartialEq)]
pub struct RoomSeed {
    /// [`RoomId::is_seeded`] holds.
    pub id: RoomId,
    pub description: Description,
    /// 0 at the founding. Each update of the room increases it.
    pub version: u16,
    pub servers: BTreeSet<ServerId>,
    /// The servers that any known version has listed, retired ones too. They never decide access.
    pub past_servers: BTreeSet<ServerId>,
    pub administrators: BTreeSet<UserId>,
    /// Whether only administrators may post, until one of them changes that or names others.
    pub is_restricted: bool,
    /// The last version of the seed before its present restriction. What an administrator did until then does not override it.
    pub unrestricted_version: Option<u16>,
    /// Whether every message and change carries its origin's signature. It never changes.
    pub is_signed: bool,
    /// The servers of the present and of all former administrators.
    pub administering_servers: BTreeSet<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UserId {
    pub server: ServerId,
    pub name: Arc<str>,
}

impl UserId {
    /// Returns the key under which a room has the marks of `server` itself.
    pub fn from_server(server: ServerId) -> Self {
        Self { server, name: Arc::default() }
    }
}

/// Who may join a room. Rooms that are not open are *private*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Open,
    InviteOnly,
    /// Two users. The invited one is joined without having to accept.
    Direct,
}

/// What is fixed when a room is created.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Description {
    /// Empty for a direct room.
    pub name: String,
    pub access: Access,
    /// Whether every message in the room is urgent.
    pub is_urgent: bool,
}
