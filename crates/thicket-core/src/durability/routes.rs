//! Chooses the neighbour to which a request goes next, on links and nets alike.

use std::sync::Arc;

use super::tuning::*;
use crate::broadcast::Broadcaster;
use crate::config::Config;
use crate::link::Links;
use crate::log::Logs;
use crate::message::{LogId, Message, MessageKind, Neighbor, ServerId};
use crate::replication::Replicator;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::tree::Forest;
use crate::wire::net_frame::Direction;

/// Read-only access to the modules below `durability`.
pub struct DurabilityView<'a> {
    pub now: Instant,
    pub config: &'a Config,
    pub links: &'a Links,
    pub logs: &'a Logs,
    pub forest: &'a Forest,
    pub broadcaster: &'a Broadcaster,
    pub replicator: &'a Replicator,
    /// Whether this server is receiving a long backlog.
    pub has_backlog: bool,
    /// Above the ID of each server of the roster.
    pub server_index_end: usize,
    /// In ascending order.
    pub unreachable_servers: Vec<ServerId>,
}

/// A neighbour that can be sent a record now.
#[derive(Clone, Copy)]
pub struct Hop {
    pub neighbor: Neighbor,
    pub server: ServerId,
    /// The rate that this server can use in the long run. On a net that is one station's part.
    pub mean_bps: f64,
    /// The rate at which copies are sent.
    pub copy_bps: f64,
    pub has_budget: bool,
    /// How long a record may wait for a mailbox link, or 0.
    pub deferral_s: f64,
    /// The spent share of this server's allowance, or 0.
    spent_share: f64,
    is_uplink: bool,
}

impl Hop {
    pub fn accepts_copies(&self, may_use_budget: bool) -> bool {
        !self.has_budget || may_use_budget && self.spent_share < MAX_COPY_BUDGET_SHARE
    }

    /// Returns whether copies may take all of the hop's spare airtime.
    pub fn is_unpaced(&self) -> bool {
        !self.has_budget && matches!(self.neighbor, Neighbor::Link(_))
    }
}

impl DurabilityView<'_> {
    pub fn is_reachable(&self, server: ServerId) -> bool {
        self.unreachable_servers.binary_search(&server).is_err() && !self.logs.is_server_retired(server)
    }

    /// Returns for how long this server has seen no message.
    pub fn get_idle_s(&self) -> f64 {
        let traffic_at = if self.has_backlog { Some(self.now) } else { self.forest.get_traffic_time() };
        traffic_at.map_or(f64::INFINITY, |time| self.now.get_seconds_since(time))
    }

    /// Returns whether live messages wait for the link to `neighbor`.
    pub fn has_live_backlog(&self, neighbor: Neighbor) -> bool {
        let Neighbor::Link(link) = neighbor else { return false };
        self.replicator.get_queue_delay_s(self.now, link) >= BUSY_QUEUE_DELAY_S
            || self.replicator.has_live_transfer(link)
    }

    pub fn get_tree(&self, id: LogId) -> usize {
        let federation = &self.config.federation;
        self.logs.find_log(id).map_or(federation.get_tree(id.origin, 0), |log| self.logs[log].get_tree(federation, 0))
    }

    pub fn list_hops(&self) -> Vec<Hop> {
        let links = self.links.get_active().iter().copied();
        let links = links.filter(|&link| self.forest.has_neighbor(link) && self.links.is_responsive(link));
        let link_hops = links.map(|link| {
            let path = &self.links[link].path;
            let has_budget = path.has_allowance_at_either_end();
            Hop {
                neighbor: Neighbor::Link(link),
                server: self.config.links[link.0].peer,
                mean_bps: path.mean_bps.into_iter().chain(path.peer_mean_bps).fold(path.get_urgent_bps(), f64::min),
                copy_bps: path.get_urgent_bps() * if has_budget { COPY_SHARE } else { UNMETERED_COPY_SHARE },
                has_budget,
                deferral_s: self.links[link].get_deferral_s(),
                spent_share: self.links.get_spent_share(link).unwrap_or(0.0),
                is_uplink: false,
            }
        });
        let net_hops = self.broadcaster.list_peers(self.config).into_iter().map(|(peer, direction)| {
            let net = &self.config.nets[peer.net.0];
            let budget_bps = net.budget.map(|budget| 8.0 * budget.bytes as f64 / budget.window.as_secs_f64());
            let budget_bps = budget_bps.unwrap_or(f64::INFINITY);
            Hop {
                neighbor: Neighbor::Net(peer),
                server: net.stations[peer.station].server,
                mean_bps: budget_bps.min(net.bps / net.stations.len() as f64),
                copy_bps: COPY_SHARE * budget_bps.min(net.bps),
                has_budget: net.budget.is_some(),
                deferral_s: 0.0,
                spent_share: 0.0,
                is_uplink: direction == Direction::Up,
            }
        });
        // A parent keeps a silent child for many minutes.
        let net_hops = net_hops.filter(|hop| hop.is_uplink || self.is_reachable(hop.server));
        link_hops.chain(net_hops).filter(|hop| !self.logs.is_server_retired(hop.server)).collect()
    }

    /// Returns whether `hop` leads toward the root of `tree`.
    pub fn is_upward(&self, hop: &Hop, tree: usize) -> bool {
        self.forest.get_supplying_parent(tree).map_or(hop.is_uplink, |link| hop.neighbor == Neighbor::Link(link))
    }

    /// Returns whether a link or a parent on a net takes this server's messages whatever their rooms are.
    pub fn has_link_or_uplink(hops: &[Hop]) -> bool {
        hops.iter().any(|hop| hop.is_uplink || matches!(hop.neighbor, Neighbor::Link(_)))
    }

    fn get_child_rooms(&self, hop: &Hop, tree: usize) -> Option<&RoomSet> {
        match hop.neighbor {
            Neighbor::Link(link) => self.forest.get_child_rooms(tree, link),
            Neighbor::Net(peer) => self.broadcaster.get_child_rooms(peer),
        }
    }

    /// Counts those of `messages` that `tree` carries over `hop`, apart from lineage records.
    fn count_carried(&self, hop: &Hop, tree: usize, messages: &[Arc<Message>]) -> usize {
        let rooms =
            if self.is_upward(hop, tree) { Some(&**RoomSet::get_universal()) } else { self.get_child_rooms(hop, tree) };
        let carried = messages.iter().filter(|message| rooms.is_some_and(|rooms| rooms.matches(message)));
        carried.filter(|message| message.kind != MessageKind::Lineage).count()
    }

    /// Returns the hop toward the root, or else the child that subscribes to most of `messages`.
    pub fn find_following_hop(&self, hops: &[Hop], tree: usize, messages: &[Arc<Message>]) -> Option<Hop> {
        let upward = hops.iter().find(|hop| self.is_upward(hop, tree));
        let child = || {
            let counts = hops.iter().map(|hop| (hop, self.count_carried(hop, tree, messages)));
            let best = counts.filter(|&(_, count)| count > 0).max_by_key(|&(hop, count)| (count, rank_hop(hop)));
            best.map(|(hop, _)| hop)
        };
        upward.or_else(child).copied()
    }

    pub fn find_hop_toward(&self, hops: &[Hop], tree: usize, server: ServerId) -> Option<Hop> {
        let (links, is_in_subtree) = self.forest.find_suppliers(tree, server);
        let is_on_path = |hop: &&Hop| match hop.neighbor {
            Neighbor::Link(link) => links.contains(&link),
            Neighbor::Net(_) if hop.is_uplink => links.is_empty() && !is_in_subtree,
            Neighbor::Net(peer) => self.broadcaster.list_child_servers(peer).contains(&server),
        };
        let direct = hops.iter().filter(|hop| hop.server == server);
        let candidates = hops.iter().filter(is_on_path).chain(direct);
        candidates.max_by_key(|hop| (!hop.has_budget, hop.server == server, rank_hop(hop))).copied()
    }

    /// Returns the hop over which a copy of `messages` costs least.
    pub fn find_storing_hop<'h>(
        &self,
        hops: impl Iterator<Item = &'h Hop>,
        tree: usize,
        messages: &[Arc<Message>],
    ) -> Option<Hop> {
        hops.max_by_key(|hop| (!hop.has_budget, self.count_carried(hop, tree, messages), rank_hop(hop))).copied()
    }
}

/// Orders hops that are otherwise equal: one without a budget is best, then a link, then the fastest.
fn rank_hop(hop: &Hop) -> (bool, bool, u64) {
    (!hop.has_budget, matches!(hop.neighbor, Neighbor::Link(_)), hop.copy_bps as u64)
}
