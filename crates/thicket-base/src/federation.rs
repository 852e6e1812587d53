//! The settings that all servers of a federation share.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::config_error::{ConfigError, check_value};
use crate::message::{RoomId, ServerId};
use crate::room_set::{RoomSet, ServerRooms};

pub const DEFAULT_TREE_COUNT: usize = 16;
pub const MAX_TREE_COUNT: usize = 32;
pub const MAX_REDUNDANCY: usize = 4;
/// Few of the members of a larger room post in it, since its traffic has to fit the thinnest link.
const MAX_PEER_ROOM_SERVERS: usize = 256;
/// With fewer founding servers, most logs reach most links anyway, and each change of an audience delays messages. So every log is
/// then for all servers. See `journal/scope.md`.
const MIN_SCOPED_SERVERS: usize = 1500;

/// The result of [`crate::plan_layout`]. One that no longer fits the links costs time, never a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    /// By tree: the index of the server that is its root whenever it is reachable.
    pub roots: Vec<u16>,
    /// By server index: the tree for its messages. A server beyond the end uses its index modulo the tree count.
    pub origin_trees: Vec<u8>,
}

/// Fixed when the federation is founded. Neighbours compare its digest and refuse to exchange messages if it differs.
///
/// It does not list the servers, so the roster can grow. A server added later joins rooms at run time.
#[derive(Clone, Debug)]
pub struct Federation {
    rooms: Vec<Vec<ServerId>>,
    pub tree_count: usize,
    /// A second copy can lower the delay where links have spare capacity. The default is 1, because on shared modems the
    /// added traffic raises it. Raise it only for links with their own transmitters. See `journal/baseline.md`.
    pub redundancy: usize,
    pub digest: u32,
    /// Chooses the parent with the fastest empty path. It gains nothing and overloads thin links, so it is off; turn it
    /// on only to measure what balancing gains. See `journal/tree-balance.md`. It is not part of the digest.
    pub ignores_load: bool,
    layout: Option<Layout>,
    /// The argument of [`Self::with_scoped_logs`].
    forced_peer_room_limit: Option<usize>,
    /// The cached results of [`Self::get_member_shares`].
    member_shares: OnceLock<Vec<Vec<f32>>>,
    /// The configured rooms of each server, by server index.
    rooms_by_server: Vec<ServerRooms>,
    /// Indexes of the configured rooms, largest room first. A room's rank in this list is its code on the wire.
    pub rooms_by_rank: Vec<usize>,
    pub ranks_by_room: Vec<usize>,
}

/// The digest stands for the rooms, the servers and the numbers of trees and replicas.
impl PartialEq for Federation {
    fn eq(&self, other: &Self) -> bool {
        (self.digest, &self.layout, self.ignores_load, self.forced_peer_room_limit)
            == (other.digest, &other.layout, other.ignores_load, other.forced_peer_room_limit)
    }
}

fn finish_digest(hasher: Sha256) -> u32 {
    hasher.finalize().iter().take(4).fold(0, |digest, &byte| digest << 8 | u32::from(byte))
}

impl Federation {
    /// `rooms` lists the member servers of each configured room. Each message travels down `redundancy` trees.
    pub fn new(mut rooms: Vec<Vec<ServerId>>, tree_count: usize, redundancy: usize) -> Result<Self, ConfigError> {
        check_value((1..=MAX_TREE_COUNT).contains(&tree_count), "tree_count", tree_count, "between 1 and 32")?;
        let limit = tree_count.min(MAX_REDUNDANCY);
        check_value(
            (1..=limit).contains(&redundancy),
            "redundancy",
            redundancy,
            format_args!("between 1 and {limit}"),
        )?;

        let mut hasher = Sha256::new_with_prefix([tree_count as u8, redundancy as u8]);
        let mut rooms_by_server = Vec::new();
        for (index, members) in rooms.iter_mut().enumerate() {
            members.sort_unstable();
            members.dedup();
            hasher.update((members.len() as u32).to_be_bytes());
            for member in members {
                hasher.update(member.0.to_be_bytes());
                let server_index = usize::from(member.0);
                rooms_by_server.resize_with(rooms_by_server.len().max(server_index + 1), ServerRooms::default);
                rooms_by_server[server_index].insert(RoomId::from_configured_index(index));
            }
        }
        let digest = finish_digest(hasher);

        let mut rooms_by_rank: Vec<usize> = (0..rooms.len()).collect();
        rooms_by_rank.sort_by_key(|&index| std::cmp::Reverse(rooms[index].len()));
        let mut ranks_by_room = vec![0; rooms.len()];
        for (rank, &index) in rooms_by_rank.iter().enumerate() {
            ranks_by_room[index] = rank;
        }
        Ok(Self {
            rooms,
            tree_count,
            redundancy,
            digest,
            ignores_load: false,
            layout: None,
            forced_peer_room_limit: None,
            member_shares: OnceLock::new(),
            rooms_by_server,
            rooms_by_rank,
            ranks_by_room,
        })
    }

    /// Adds `layout`, if there is one. Its `origin_trees` are part of the digest, since neighbours must agree on them.
    pub fn with_layout(self, layout: Option<Layout>) -> Result<Self, ConfigError> {
        let Some(Layout { roots, origin_trees }) = &layout else { return Ok(self) };
        let tree_count = self.tree_count;
        check_value(
            roots.len() == tree_count,
            "the length of layout.roots",
            roots.len(),
            format_args!("{tree_count}, the tree_count"),
        )?;
        for &tree in origin_trees {
            check_value(
                usize::from(tree) < tree_count,
                "an entry of layout.origin_trees",
                tree,
                format_args!("below {tree_count}, the tree_count"),
            )?;
        }
        let digest = finish_digest(Sha256::new_with_prefix(self.digest.to_be_bytes()).chain_update(origin_trees));
        Ok(Self { digest, layout, member_shares: OnceLock::new(), ..self })
    }

    /// Adds, for each configured room, the further servers that follow only its urgent messages.
    pub fn with_urgent_only(mut self, servers_by_room: impl IntoIterator<Item = Vec<ServerId>>) -> Self {
        for (index, servers) in (0..self.rooms.len()).zip(servers_by_room) {
            for server in BTreeSet::from_iter(servers) {
                let server_index = usize::from(server.0);
                self.rooms_by_server
                    .resize_with(self.rooms_by_server.len().max(server_index + 1), ServerRooms::default);
                self.rooms_by_server[server_index].insert(RoomId::from_urgent_index(index));
                let hasher = Sha256::new_with_prefix(self.digest.to_be_bytes()).chain_update(server.0.to_be_bytes());
                self.digest = finish_digest(hasher.chain_update((index as u32).to_be_bytes()));
            }
        }
        self
    }

    pub fn get_layout(&self) -> Option<&Layout> {
        self.layout.as_ref()
    }

    /// Adds the names of the founding servers and rooms to the digest, so that neighbours whose files give one number to
    /// different servers or rooms refuse each other.
    pub fn with_names<'a>(self, names: impl Iterator<Item = &'a str>) -> Self {
        let hasher = Sha256::new_with_prefix(self.digest.to_be_bytes());
        let hasher = names.fold(hasher, |hasher, name| hasher.chain_update(name).chain_update([0]));
        Self { digest: finish_digest(hasher), ..self }
    }

    /// Returns the member servers of each configured room, in ascending order.
    pub fn get_rooms(&self) -> &[Vec<ServerId>] {
        &self.rooms
    }

    /// Returns the highest server index in any configured room, plus 1.
    pub fn get_founder_count(&self) -> usize {
        self.rooms_by_server.len()
    }

    pub fn get_tree_count(&self) -> usize {
        self.tree_count
    }

    pub fn get_configured_rooms(&self, server: ServerId) -> Option<&ServerRooms> {
        self.rooms_by_server.get(usize::from(server.0))
    }

    /// Makes every founding server start [scoped](crate::audience::Audience) logs, and only rooms of at most `peer_room_limit` servers make
    /// room peers. That gains nothing in a small federation, so it is only for tests of scopes; see `journal/scope.md`.
    pub fn with_scoped_logs(self, peer_room_limit: usize) -> Self {
        Self { forced_peer_room_limit: Some(peer_room_limit), ..self }
    }

    pub fn has_scoped_logs(&self) -> bool {
        self.forced_peer_room_limit.is_some() || self.get_founder_count() >= MIN_SCOPED_SERVERS
    }

    /// Iterates over the configured rooms of `origin` that are small enough to predict messages from it.
    fn list_peer_rooms(&self, origin: ServerId) -> impl Iterator<Item = RoomId> {
        let limit = self.forced_peer_room_limit.unwrap_or(MAX_PEER_ROOM_SERVERS);
        self.get_configured_rooms(origin).into_iter().flat_map(ServerRooms::iter).filter(move |room| {
            room.get_configured_index()
                .or(room.get_urgent_index())
                .is_some_and(|index| self.rooms[index].len() <= limit)
        })
    }

    /// Returns whether every founding receiver of `room` is a room peer of `origin`.
    pub fn is_peer_room(&self, origin: ServerId, room: RoomId) -> bool {
        self.list_peer_rooms(origin).any(|other| other == room || Some(other) == room.get_urgent_alias())
    }

    /// Returns whether `rooms` has one of the small configured rooms of `origin`.
    pub fn is_room_peer(&self, origin: ServerId, rooms: &RoomSet) -> bool {
        self.list_peer_rooms(origin).any(|room| rooms.contains_urgent(room))
    }

    /// Like [`Self::is_room_peer`], for the configured rooms of `server`.
    pub fn are_room_peers(&self, origin: ServerId, server: ServerId) -> bool {
        let rooms = self.get_configured_rooms(server);
        rooms.is_some_and(|rooms| self.list_peer_rooms(origin).any(|room| rooms.contains_urgent(room)))
    }

    /// Returns what `servers` subscribe to, given the `changes` that they have made at run time: rooms that they joined,
    /// and [opt-outs](RoomId::from_opt_out).
    pub fn build_room_set(&self, servers: impl Iterator<Item = ServerId>, changes: &BTreeSet<RoomId>) -> RoomSet {
        let opt_outs = Vec::from_iter(changes.iter().filter_map(|room| room.get_opt_out()));
        let mut rooms = RoomSet::default();
        for server in servers {
            rooms.insert_server(server);
            for room in self.get_configured_rooms(server).into_iter().flat_map(ServerRooms::iter) {
                let opted_out = room.get_configured_index().filter(|&index| opt_outs.contains(&(server, index)));
                rooms.insert(opted_out.map_or(room, RoomId::from_urgent_index));
            }
        }
        let joined_rooms = changes.iter().filter(|room| room.get_opt_out().is_none());
        joined_rooms.for_each(|&room| rooms.insert(self.resolve_room_alias(room)));
        rooms
    }

    /// Returns the founding room that `room` is an alias of, or else `room`; see [`RoomId::from_seed_index`].
    pub fn resolve_room_alias(&self, room: RoomId) -> RoomId {
        room.get_seed_index().filter(|&index| index < self.rooms.len()).map_or(room, RoomId::from_configured_index)
    }

    /// Returns, by configured room, the share of its members whose messages travel on `tree`.
    pub fn get_member_shares(&self, tree: usize) -> &[f32] {
        let compute_shares = || {
            let mut shares = vec![vec![0.0; self.rooms.len()]; self.tree_count];
            for (room, members) in self.rooms.iter().enumerate() {
                for &member in members {
                    (0..self.redundancy)
                        .for_each(|replica| shares[self.get_tree(member, replica)][room] += 1.0 / members.len() as f32);
                }
            }
            shares
        };
        &self.member_shares.get_or_init(compute_shares)[tree]
    }

    /// Returns the tree that carries copy `replica` (below the redundancy) of the messages of `origin` by default.
    pub fn get_tree(&self, origin: ServerId, replica: usize) -> usize {
        self.get_log_tree(origin, 0, replica)
    }

    /// Returns the tree of the first replica of the logs of which `tree` carries copy `replica`.
    pub fn get_first_tree(&self, tree: usize, replica: usize) -> usize {
        (tree + self.tree_count - replica * (self.tree_count / self.redundancy)) % self.tree_count
    }

    /// Iterates over all server indexes whose first replica travels on `tree` by default, in ascending order.
    pub fn list_tree_origins(&self, tree: usize) -> impl Iterator<Item = ServerId> {
        (0..=u16::MAX).map(ServerId).filter(move |&origin| self.get_tree(origin, 0) == tree)
    }

    /// Like [`Self::get_tree`], for a log with the given `Placement::tree_offset`.
    pub fn get_log_tree(&self, origin: ServerId, tree_offset: u8, replica: usize) -> usize {
        let replica_offset = if replica == 0 { 0 } else { replica * (self.tree_count / self.redundancy) };
        let planned_tree = self.layout.as_ref().and_then(|layout| layout.origin_trees.get(usize::from(origin.0)));
        let index =
            planned_tree.map_or(origin.0.into(), |&tree| usize::from(tree)) + usize::from(tree_offset) + replica_offset;
        // Scans of all logs call this, so the default settings avoid division.
        if self.tree_count.is_power_of_two() { index & (self.tree_count - 1) } else { index % self.tree_count }
    }
}
