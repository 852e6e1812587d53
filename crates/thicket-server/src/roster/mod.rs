//! The roster: the servers, configured rooms and settings that the whole federation shares.

mod conflicts;
mod connection_update;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod history;
mod room_history;
mod room_update;
mod rooms;
mod update;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
pub use conflicts::{Dispute, DisputedNumber};
pub use connection_update::{Connection, ConnectionUpdate, NetEntry, Radio};
pub use history::RosterHistory;
pub use room_update::RoomUpdate;
pub use rooms::RosterRoom;
use serde::{Deserialize, Serialize};
use thicket_core::{CopyOnWrite, DEFAULT_TREE_COUNT, Federation, Layout, ServerId};
use thicket_store::ServerIdentity;
pub use update::{RosterUpdate, Update, format_update_file, parse_update_file};

use crate::files::{read_toml, write_toml};
use crate::keys::PublicKey;
use crate::problems::Problems;

/// The content of `roster.toml`. Signed updates change `servers`, `rooms` and `connections` at run time; the other settings are fixed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Roster {
    /// The Ed25519 key that verifies updates. Without it every update is rejected.
    pub coalition_key: Option<PublicKey>,
    /// The first `coalition_key`, once that has been replaced. It identifies the federation and verifies nothing.
    pub founding_key: Option<PublicKey>,
    pub tree_count: usize,
    pub redundancy: usize,
    /// A server's index is its [`ServerId`], so entries are never removed or reordered.
    pub servers: Vec<RosterServer>,
    /// A room's index determines its [`thicket_core::RoomId`]. A server's roster file and its updated roster share most rooms.
    pub rooms: Vec<CopyOnWrite<RosterRoom>>,
    /// By server name: the public keys that it had before, which verify its earlier messages in signed rooms.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub replaced_keys: BTreeMap<String, BTreeSet<PublicKey>>,
    /// Computed from the links at the founding.
    pub layout: Option<Layout>,
    /// Links and nets, by their labels. A server has those that have changed since the founding, if it was sent them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub connections: BTreeMap<String, ConnectionUpdate>,
    #[serde(skip)]
    pub disputes: Vec<Dispute>,
    /// The names that have lost their ID in a dispute, which may have ended since.
    #[serde(skip)]
    pub displaced_names: Vec<(String, ServerId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterServer {
    pub name: String,
    pub public_key: PublicKey,
    /// 0 at the founding. Each signed update of this entry increases it.
    #[serde(default, skip_serializing_if = "crate::config::is_default")]
    pub version: u16,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

impl RosterServer {
    pub fn new(name: impl Into<String>, public_key: PublicKey) -> Self {
        Self { name: name.into(), public_key, version: 0, retired: false }
    }
}

impl fmt::Display for RosterServer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} version {}{}", self.name, self.version, if self.retired { " (retired)" } else { "" })
    }
}

impl Default for Roster {
    fn default() -> Self {
        let (servers, rooms, replaced_keys, disputes) = Default::default();
        Self {
            layout: None,
            connections: BTreeMap::new(),
            coalition_key: None,
            founding_key: None,
            tree_count: DEFAULT_TREE_COUNT,
            redundancy: 1,
            servers,
            rooms,
            replaced_keys,
            disputes,
            displaced_names: Vec::new(),
        }
    }
}

impl Roster {
    pub fn load(path: &Path) -> Result<Self> {
        let roster: Self = read_toml(path)?;
        roster.find_problems().into_result().with_context(|| format!("{} is invalid", path.display()))?;
        Ok(roster)
    }

    pub(crate) fn find_problems(&self) -> Problems {
        let mut problems = Problems::default();
        let server_count = self.servers.len();
        problems.check_value(server_count <= u16::MAX.into(), "the number of servers", server_count, "at most 65535");
        problems.check_server_names("servers", self.servers.iter().map(|server| &server.name));
        problems.check_names("rooms", self.rooms.iter().map(|room| &room.name));
        let mut seen_keys = HashSet::new();
        for RosterServer { name, public_key, .. } in &self.servers {
            let field = format_args!("public_key of {name:?}");
            problems.check_value(seen_keys.insert(public_key), field, format_args!("{public_key}"), "unique");
        }
        if let Err(error) = self.build_federation() {
            problems.add_problem(error.to_string());
        }
        problems
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }

    pub fn find_server(&self, name: &str) -> Option<ServerId> {
        self.servers.iter().position(|server| server.name == name).map(|index| ServerId(index as u16))
    }

    /// Like [`Self::find_server`], but a name keeps its ID in a dispute. Otherwise the stations of a net that have heard of the
    /// dispute would have another station list than the rest.
    pub fn find_station(&self, name: &str) -> Option<ServerId> {
        let find_displaced = || self.displaced_names.iter().find(|(other, _)| other == name).map(|&(_, server)| server);
        self.find_server(name).or_else(find_displaced)
    }

    /// Returns what the database of the server `name` records as its owner.
    pub fn get_identity(&self, name: &str) -> Result<ServerIdentity> {
        let id = self.find_server(name).with_context(|| format!("name {name:?} is not a server in roster_file"))?;
        Ok(ServerIdentity { id, name: name.to_owned(), coalition_key: self.get_founding_key().map(|key| key.0) })
    }

    pub fn get_founding_key(&self) -> Option<PublicKey> {
        self.founding_key.or(self.coalition_key)
    }

    /// Makes `key` the only one that verifies updates. Apply those of the previous key first.
    pub fn replace_coalition_key(&mut self, key: PublicKey) -> Result<()> {
        if let Some(dispute) = self.disputes.first() {
            bail!("{dispute}");
        }
        let is_founding_key = self.founding_key == Some(key);
        ensure!(!is_founding_key, "{key} is the federation's first coalition key, which has been replaced");
        if self.coalition_key != Some(key) {
            (self.founding_key, self.coalition_key) = (self.get_founding_key(), Some(key));
        }
        Ok(())
    }

    /// Records the key of `entry`, unless it is the present one of that server.
    pub(crate) fn record_replaced_key(&mut self, entry: &RosterServer) {
        if self.find_entry(&entry.name).is_some_and(|current| current.public_key != entry.public_key) {
            self.replaced_keys.entry(entry.name.clone()).or_default().insert(entry.public_key);
        }
    }

    pub fn find_entry(&self, name: &str) -> Option<&RosterServer> {
        self.get_server(self.find_server(name)?)
    }

    pub fn get_server(&self, server: ServerId) -> Option<&RosterServer> {
        self.servers.get(usize::from(server.0))
    }

    /// Returns `server-INDEX` for a new server whose messages arrive before the update that adds it.
    pub fn get_server_name(&self, server: ServerId) -> String {
        self.get_server(server).map_or_else(|| format!("server-{}", server.0), |entry| entry.name.clone())
    }

    /// Resolves the founding members of the founding rooms to server IDs.
    pub fn build_federation(&self) -> Result<Federation> {
        let ids: HashMap<&str, u16> =
            self.servers.iter().map(|server| server.name.as_str()).zip(0..=u16::MAX).collect();
        let resolve_members = |room: &RosterRoom| {
            let resolve_member = |name: &String| {
                let id = ids.get(name.as_str()).copied().map(ServerId);
                id.with_context(|| format!("room {:?} lists server {name:?}, which is not in the roster", room.name))
            };
            room.servers.iter().try_for_each(|name| resolve_member(name).map(drop))?;
            let Some(names) = room.get_founding_servers() else { return Ok(None) };
            let (urgent_only, members): (Vec<_>, Vec<_>) =
                names.iter().partition(|name| room.urgent_only_servers.contains(name));
            let resolve_names = |names: Vec<&String>| names.into_iter().map(resolve_member).collect::<Result<Vec<_>>>();
            Ok(Some((resolve_names(members)?, resolve_names(urgent_only)?)))
        };
        let (rooms, urgent_only): (_, Vec<_>) =
            self.rooms.iter().map(|room| resolve_members(room)).filter_map(Result::transpose).collect::<Result<_>>()?;
        let federation = Federation::new(rooms, self.tree_count, self.redundancy)?.with_urgent_only(urgent_only);
        let federation = federation.with_layout(self.layout.clone())?;
        let founders = self.servers[..federation.get_founder_count()].iter().map(|server| server.name.as_str());
        let founding_rooms = self.rooms.iter().filter(|room| room.is_founding());
        Ok(federation.with_names(founders.chain(founding_rooms.map(|room| room.name.as_str()))))
    }
}
