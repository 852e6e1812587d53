//! Which servers a log can have messages for.
//!
//! The origin fixes a log's audience when it starts the log, and starts another before it writes for any other server. So every
//! node can tell from the log's descriptor alone whether it, or a subtree, needs the log.

use crate::federation::Federation;
use crate::message::{RoomId, ServerId};
use crate::room_set::RoomSet;

pub const MAX_EXTRA_SERVERS: usize = 3;
/// No server has these indexes. Every log in memory has an audience, so they stand in for a flag and a length.
const ALL_SERVERS: ServerId = ServerId(u16::MAX - 1);
const NO_SERVER: ServerId = ServerId(u16::MAX);

/// All servers, or for a *scoped* log: the origin, its room peers, the servers that were added after the founding, and a few others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Audience {
    /// In ascending order, and followed by [`NO_SERVER`].
    extra_servers: [ServerId; MAX_EXTRA_SERVERS],
}

impl Default for Audience {
    fn default() -> Self {
        Self::ALL
    }
}

impl Audience {
    pub const ALL: Self = Self { extra_servers: [ALL_SERVERS; MAX_EXTRA_SERVERS] };
    pub const PEERS: Self = Self { extra_servers: [NO_SERVER; MAX_EXTRA_SERVERS] };

    /// Returns [`Self::PEERS`] with `servers`, or [`Self::ALL`] if those are more than [`MAX_EXTRA_SERVERS`].
    pub fn from_extra_servers(servers: impl IntoIterator<Item = ServerId>) -> Self {
        let mut servers = Vec::from_iter(servers);
        servers.retain(|&server| server < ALL_SERVERS);
        servers.sort_unstable();
        servers.dedup();
        let extra_servers = std::array::from_fn(|index| servers.get(index).copied().unwrap_or(NO_SERVER));
        if servers.len() > MAX_EXTRA_SERVERS { Self::ALL } else { Self { extra_servers } }
    }

    /// Returns the audience of the first log of `origin`. A server that was added later has no founding room.
    pub fn get_initial(federation: &Federation, origin: ServerId) -> Self {
        let is_founder = usize::from(origin.0) < federation.get_founder_count();
        if federation.has_scoped_logs() && is_founder { Self::PEERS } else { Self::ALL }
    }

    /// Returns the smallest audience for a message of `origin` in `room`. `servers` are its recipients, and the present servers of
    /// a founding room.
    pub fn from_destination(
        federation: &Federation,
        origin: ServerId,
        room: RoomId,
        servers: impl Iterator<Item = ServerId>,
    ) -> Self {
        if room != RoomId::UNDISCLOSED && !federation.is_peer_room(origin, room) {
            return Self::ALL;
        }
        Self::from_extra_servers(servers.filter(|&server| !Self::PEERS.contains_server(federation, origin, server)))
    }

    pub fn is_scoped(self) -> bool {
        self != Self::ALL
    }

    pub fn list_extra_servers(self) -> impl Iterator<Item = ServerId> {
        self.extra_servers.into_iter().take_while(|&server| server < ALL_SERVERS)
    }

    pub fn get_union(self, other: Self) -> Self {
        match self.is_scoped() && other.is_scoped() {
            true => Self::from_extra_servers(self.list_extra_servers().chain(other.list_extra_servers())),
            false => Self::ALL,
        }
    }

    /// Both are audiences of one origin.
    pub fn is_superset(self, other: Self) -> bool {
        self.get_union(other) == self
    }

    pub fn contains_server(self, federation: &Federation, origin: ServerId, server: ServerId) -> bool {
        !self.is_scoped()
            || server == origin
            || usize::from(server.0) >= federation.get_founder_count()
            || self.extra_servers.contains(&server)
            || federation.are_room_peers(origin, server)
    }

    /// Returns `true` if the audience contains a server of the subtree that subscribes to `rooms`, and perhaps otherwise.
    pub fn intersects_subtree(self, federation: &Federation, origin: ServerId, rooms: &RoomSet) -> bool {
        !self.is_scoped()
            || federation.is_room_peer(origin, rooms)
            || self.list_extra_servers().chain([origin]).any(|server| rooms.contains_server(server))
            || rooms.has_server_from(federation.get_founder_count())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const ORIGIN: ServerId = ServerId(0);

    /// Server 1 shares a small room with the origin, and server 2 follows its urgent messages. All 8 share a large room.
    fn build_federation() -> Federation {
        let rooms = [0..2, 0..8, 3..5].map(|servers| servers.map(ServerId).collect());
        Federation::new(rooms.into(), 1, 1).unwrap().with_urgent_only([vec![ServerId(2)]]).with_scoped_logs(4)
    }

    #[test]
    fn subtree_of_one_server_intersects_the_audiences_that_contain_it() {
        let (federation, audience) = (build_federation(), Audience::from_extra_servers([ServerId(5)]));
        for server in (0..10).map(ServerId) {
            let rooms = federation.build_room_set([server].into_iter(), &BTreeSet::new());
            let expected = [0, 1, 2, 5, 8, 9].contains(&server.0);
            assert_eq!(audience.contains_server(&federation, ORIGIN, server), expected, "{server:?}");
            assert_eq!(audience.intersects_subtree(&federation, ORIGIN, &rooms), expected, "{server:?}");
        }
    }

    #[test]
    fn destination_beyond_room_peers_needs_a_larger_audience() {
        let get_audience = |room, servers: &[u16]| {
            Audience::from_destination(&build_federation(), ORIGIN, room, servers.iter().copied().map(ServerId))
        };
        let [small, large, foreign] = [0, 1, 2].map(RoomId::from_configured_index);
        assert_eq!(get_audience(small, &[0, 1, 2, 8]), Audience::PEERS);
        assert_eq!(get_audience(RoomId::UNDISCLOSED, &[1, 6]), Audience::from_extra_servers([ServerId(6)]));
        assert_eq!(get_audience(RoomId::UNDISCLOSED, &[3, 4, 5, 6]), Audience::ALL);
        for room in [large, foreign, RoomId::FEDERATION, RoomId::from_creator(ORIGIN, 1), RoomId::from_seed_index(9)] {
            assert_eq!(get_audience(room, &[]), Audience::ALL, "{room:?}");
        }
    }
}
