//! Makes a node receive the rooms that the directory says its server is in.

use std::collections::BTreeSet;

use super::Directory;
use crate::{Instant, Node, RoomId, ServerId, Storage};

/// A server that joins an open room examines this many recent messages, divided among the room's servers.
const RECENT_HISTORY_COUNT: usize = 2000;

/// How much of an open room's history a server fetches when it subscribes. A private room's is fetched in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryScope {
    /// For a join that a user has just requested.
    Recent,
    /// For a membership that was recovered after the loss of a disk.
    Full,
}

/// Whether a node is to be in a room, and whose earlier messages it needs.
#[derive(Clone, Debug)]
pub struct Subscription {
    room: RoomId,
    is_open: bool,
    /// Every server that was ever in the room. Empty if this server is not in it.
    origins: BTreeSet<ServerId>,
    /// The servers that are in the room now. Empty if this server is not.
    members: Vec<ServerId>,
    scope: HistoryScope,
}

impl Directory {
    pub fn get_subscription(&self, room: RoomId, scope: HistoryScope) -> Subscription {
        let state = self.get_room(room).filter(|_| self.is_subscribed(room));
        let origins = state
            .iter()
            .flat_map(|state| state.servers.keys().copied().chain(state.users.keys().map(|user| user.server)));
        let members = state.iter().flat_map(|state| state.list_servers()).collect();
        Subscription {
            room,
            members,
            is_open: state.is_some_and(|state| state.is_open),
            origins: origins.collect(),
            scope,
        }
    }
}

impl Subscription {
    /// Makes `node` join or leave the room, and fetch what was sent there before it joined.
    ///
    /// `fetched_origins` lists the servers whose history of the room was requested already. Store it in the node's
    /// transaction, or pass an empty set after a restart, which only costs a scan of the stored logs.
    pub fn update_node<S: Storage + 'static>(
        self,
        node: &mut Node<S>,
        now: Instant,
        fetched_origins: &mut BTreeSet<ServerId>,
    ) {
        node.set_room_members(self.room, self.members);
        if self.origins.is_empty() {
            fetched_origins.clear();
            return node.leave_room(now, self.room);
        }
        node.join_room(now, self.room);
        // A server's messages in an open room follow its own record, so one that is learned of later needs no fetch.
        if self.is_open && !fetched_origins.is_empty() {
            return;
        }
        let is_limited = self.is_open && self.scope == HistoryScope::Recent;
        let depth = if is_limited { RECENT_HISTORY_COUNT.div_ceil(self.origins.len()) as u32 } else { u32::MAX };
        for origin in self.origins {
            if fetched_origins.insert(origin) {
                node.fetch_history(now, origin, depth);
            }
        }
    }
}
