//! The rooms that the federation file seeds.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thicket_core::directory::{self, Access, Description, RoomSeed, UserId, normalize_user_name};
use thicket_core::{RoomId, ServerId};

use super::Roster;
use crate::config::is_default;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterRoom {
    pub name: String,
    /// The names of the member servers.
    pub servers: Vec<String>,
    /// The founding servers that follow only the room's urgent messages, until their operators choose otherwise.
    #[serde(default, skip_serializing_if = "is_default")]
    pub urgent_only_servers: Vec<String>,
    /// Whether every message in the room is urgent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub urgent: bool,
    /// Users as `USER@SERVER`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub administrators: Vec<String>,
    /// Whether only the administrators may post, until one of them changes that or names others.
    #[serde(default, skip_serializing_if = "is_default")]
    pub restricted: bool,
    /// While `restricted`: the last `version` that was not, if any.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unrestricted_version: Option<u16>,
    /// Whether every message and change carries its origin's signature. It never changes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub signed: bool,
    /// In a signed room: those whom `administrators` listed before. Their earlier changes stay valid.
    #[serde(default, skip_serializing_if = "is_default")]
    pub former_administrators: BTreeSet<String>,
    /// 0 at the founding. Each signed update of this entry increases it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub version: u16,
    /// What `servers` was at the founding, once `version` is not 0. It is absent if the room was added later.
    /// Neighbours compare these lists, and the trees use them to route the room without any record.
    #[serde(default, skip_serializing_if = "is_default")]
    pub founding_servers: Option<Vec<String>>,
    /// The servers of the roster file and of every stored update. A field in the file would make the previous release refuse it.
    #[serde(skip)]
    pub past_servers: BTreeSet<ServerId>,
}

impl RosterRoom {
    /// Returns `None` if the room was added after the founding.
    pub(super) fn get_founding_servers(&self) -> Option<&Vec<String>> {
        if self.version == 0 { Some(&self.servers) } else { self.founding_servers.as_ref() }
    }

    pub(super) fn record_former_administrators(&mut self, addresses: impl IntoIterator<Item = String>) {
        let is_former = |address: &String| self.signed && !self.administrators.contains(address);
        self.former_administrators.extend(addresses.into_iter().filter(is_former));
    }

    pub(super) fn record_unrestricted_version(&mut self, version: Option<u16>) {
        self.unrestricted_version = self.unrestricted_version.max(version).filter(|_| self.restricted);
    }

    pub(super) fn is_founding(&self) -> bool {
        self.get_founding_servers().is_some()
    }
}

impl Roster {
    /// Replaces the room at `index`, keeping its founding servers, or appends `room` if there is none.
    pub(crate) fn put_room(&mut self, index: usize, room: RosterRoom) {
        match self.rooms.get_mut(index) {
            Some(current) => {
                let founding_servers = current.get_founding_servers().cloned();
                let (urgent_only_servers, former_administrators) =
                    (current.urgent_only_servers.clone(), current.former_administrators.clone());
                let past_servers = std::mem::take(&mut current.past_servers);
                let previous = std::mem::replace(
                    &mut **current,
                    RosterRoom { founding_servers, urgent_only_servers, former_administrators, past_servers, ..room },
                );
                current.record_unrestricted_version(previous.unrestricted_version);
                current.record_former_administrators(previous.administrators);
            }
            None => self.rooms.push(room.into()),
        }
    }

    /// Finds a seeded room by its exact name.
    pub fn find_room(&self, name: &str) -> Option<RoomId> {
        self.rooms.iter().position(|room| room.name == name).map(|index| self.get_room_id(index))
    }

    pub fn list_room_names(&self, indexes: &[usize]) -> Vec<String> {
        indexes.iter().filter_map(|&index| Some(self.rooms.get(index)?.name.clone())).collect()
    }

    fn get_room_id(&self, index: usize) -> RoomId {
        match self.rooms[index].get_founding_servers() {
            Some(_) => RoomId::from_configured_index(index),
            None => RoomId::from_seed_index(index),
        }
    }

    /// Parses `USER@SERVER`, and normalizes the user's name.
    pub fn parse_user(&self, address: &str) -> anyhow::Result<UserId> {
        let (user, server) =
            address.rsplit_once('@').ok_or_else(|| anyhow::anyhow!("{address:?} is not USER@SERVER"))?;
        let id = self.find_server(server).ok_or_else(|| anyhow::anyhow!("server {server:?} is not in the roster"))?;
        Ok(UserId { server: id, name: normalize_user_name(user)?.into() })
    }

    /// Returns what the directory of `server` needs of the roster. A retired server is in no room, except in its own view, so
    /// that its users keep their history.
    pub fn build_directory_roster(&self, server: ServerId) -> directory::Roster {
        let mut servers = self.servers.clone();
        servers.get_mut(usize::from(server.0)).into_iter().for_each(|entry| entry.retired = false);
        let entries = servers.iter().zip((0..=u16::MAX).map(ServerId));
        let ids: HashMap<_, _> = entries.clone().map(|(entry, id)| (&entry.name, id)).collect();
        let active_ids: HashMap<_, _> =
            entries.filter(|(entry, _)| !entry.retired).map(|(entry, id)| (&entry.name, id)).collect();
        let is_active = |user: &UserId| servers.get(usize::from(user.server.0)).is_some_and(|entry| !entry.retired);
        let build_seed = |index: usize, room: &RosterRoom| {
            let administrators = room.administrators.iter().filter_map(|address| self.parse_user(address).ok());
            let former_administrators =
                room.former_administrators.iter().filter_map(|address| self.parse_user(address).ok());
            Arc::new(RoomSeed {
                is_signed: room.signed,
                administering_servers: administrators
                    .clone()
                    .chain(former_administrators)
                    .map(|user| user.server)
                    .collect(),
                id: self.get_room_id(index),
                description: Description { name: room.name.clone(), access: Access::Open, is_urgent: room.urgent },
                servers: room.servers.iter().filter_map(|name| active_ids.get(name).copied()).collect(),
                version: room.version,
                past_servers: (room.servers.iter().chain(room.founding_servers.iter().flatten()))
                    .filter_map(|name| ids.get(name).copied())
                    .chain(room.past_servers.iter().copied())
                    .collect(),
                administrators: administrators.filter(is_active).collect(),
                is_restricted: room.restricted,
                unrestricted_version: room.unrestricted_version,
            })
        };
        let convert_server = |entry: &super::RosterServer| directory::RosterServer {
            public_key: entry.public_key.0,
            version: entry.version,
            is_retired: entry.retired,
        };
        let named_keys = self.replaced_keys.iter().flat_map(|(name, keys)| keys.iter().map(move |key| (name, key.0)));
        directory::Roster {
            replaced_keys: named_keys.filter_map(|(name, key)| Some((self.find_server(name)?, key))).collect(),
            servers: servers.iter().map(convert_server).collect(),
            rooms: self.rooms.iter().enumerate().map(|(index, room)| build_seed(index, room)).collect(),
        }
    }
}
