//! The roster: the servers, configured rooms and settings that the whole federation shares.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use thicket_core::{DEFAULT_TREE_COUNT, Federation, RoomId, ServerId};

use crate::files::{read_toml, write_toml};
use crate::keys::PublicKey;

/// The content of `roster.toml`. Signed updates change `servers` at run time; the other settings are fixed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Roster {
    /// The number of signed updates that this roster includes.
    pub version: u32,
    /// The Ed25519 key that verifies updates. Without it every update is rejected.
    pub coalition_key: Option<PublicKey>,
    pub tree_count: usize,
    pub redundancy: usize,
    /// A server's index is its [`ServerId`], so entries are never removed or reordered.
    pub servers: Vec<RosterServer>,
    /// A room's index determines its [`RoomId`].
    pub rooms: Vec<RosterRoom>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterServer {
    pub name: String,
    pub public_key: PublicKey,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

impl RosterServer {
    pub fn new(name: impl Into<String>, public_key: PublicKey) -> Self {
        Self { name: name.into(), public_key, retired: false }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterRoom {
    pub name: String,
    /// The names of the member servers.
    pub servers: Vec<String>,
    /// Whether every message in the room is urgent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
}

impl Default for Roster {
    fn default() -> Self {
        let (servers, rooms) = Default::default();
        Self { version: 0, coalition_key: None, tree_count: DEFAULT_TREE_COUNT, redundancy: 1, servers, rooms }
    }
}

impl Roster {
    pub fn load(path: &Path) -> Result<Self> {
        read_toml(path)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }

    pub fn find_server(&self, name: &str) -> Option<ServerId> {
        self.servers.iter().position(|server| server.name == name).map(|index| ServerId(index as u16))
    }

    pub fn get_server(&self, server: ServerId) -> Option<&RosterServer> {
        self.servers.get(usize::from(server.0))
    }

    /// Returns `server-INDEX` for a new server whose messages arrive before the update that adds it.
    pub fn get_server_name(&self, server: ServerId) -> String {
        self.get_server(server).map_or_else(|| format!("server-{}", server.0), |entry| entry.name.clone())
    }

    pub fn find_room(&self, name: &str) -> Option<RoomId> {
        self.rooms.iter().position(|room| room.name == name).map(RoomId::from_configured_index)
    }

    /// Resolves the members of the rooms to server IDs.
    pub fn build_federation(&self) -> Result<Federation> {
        let ids: HashMap<&str, u16> =
            self.servers.iter().map(|server| server.name.as_str()).zip(0..=u16::MAX).collect();
        let resolve_members = |room: &RosterRoom| {
            let resolve_member = |name: &String| {
                let id = ids.get(name.as_str()).copied().map(ServerId);
                id.with_context(|| format!("room {:?} lists server {name:?}, which is not in the roster", room.name))
            };
            room.servers.iter().map(resolve_member).collect()
        };
        let rooms = self.rooms.iter().map(resolve_members).collect::<Result<_>>()?;
        Ok(Federation::new(rooms, self.tree_count, self.redundancy)?)
    }
}
