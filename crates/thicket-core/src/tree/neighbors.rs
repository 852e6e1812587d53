//! What this node knows of each neighbour, and the records and session changes that update it.

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use super::interest::GraftHistory;
use super::metric::INTERVAL_SCALE;
use super::tuning::RECOVERY_S;
use super::{ALL_TREES, Action, Forest, LinkProfile};
use crate::message::{LinkId, RoomId, ServerId};
use crate::time::Instant;
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::{Load, Root, Stall, Summary, TreeRecord};

/// The limit on the run-time rooms that a peer mentions in one session, which bounds what it can make this node allocate.
const MAX_GRAFTED_ROOMS: usize = 1 << 18;

/// What one end of a link has told the other about one tree.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Route {
    pub root: Option<Root>,
    pub summary: Option<Summary>,
    pub rank: u32,
    pub stall: Stall,
    /// The rank that the other end has asked for with an unanswered `Raise`, or 0. A `Root` or a first `Graft` cancels it.
    pub requested_rank: u32,
}

impl Route {
    pub fn set_rank(&mut self, rank: u32) {
        self.rank = rank;
        if rank >= self.requested_rank {
            self.requested_rank = 0;
        }
    }
}

/// A peer with a compatible session.
pub(super) struct Neighbor {
    pub server: ServerId,
    /// False once the link has been silent for longer than a fade; see `outages`.
    pub is_usable: bool,
    /// Whether the last catch-up from the peer was a normal message.
    pub has_sent_urgent_backlog: bool,
    pub silent_since: Option<Instant>,
    /// The expected rest of the present silence.
    pub remaining_silence_s: f64,
    /// When the last silence ended.
    pub heard_again_at: Instant,
    /// When `is_usable` last changed.
    pub changed_at: Instant,
    /// By tree: the peer's routes, this node's routes as the peer knows them, and this node's grafts on the peer.
    pub routes: Vec<Route>,
    pub advertised_routes: Vec<Route>,
    pub grafts: Vec<GraftHistory>,
    /// The bit set of the trees for which [`GraftHistory::is_stable`] is false.
    pub unstable_grafts: u32,
    /// By tree: the share of the traffic of the peer's own rooms that this node would not carry without the peer.
    pub marginal_shares: Vec<f64>,
    pub load: Load,
    pub advertised_load: Load,
    pub next_summary_at: Instant,
    pub next_stall_at: Instant,
    /// By tree: until when the peer's path counts as just recovered; see `stalls`.
    pub recovery_end_times: Vec<Instant>,
    /// The share of the link's rate that is advertised. It falls while a queue persists, which makes the peer move traffic.
    pub rate_share: f64,
    /// The stream position up to which the peer has acknowledged this node's records.
    pub acknowledged_position: u64,
    /// The position of a `Graft` that has timed out. The peer is no candidate until it has acknowledged that.
    pub overdue_position: u64,
    /// The run-time rooms in the order in which this node's grafts, and the peer's, first mentioned them.
    pub own_rooms: IndexSet<RoomId, FxBuildHasher>,
    pub peer_rooms: IndexSet<RoomId, FxBuildHasher>,
}

impl Forest {
    pub fn has_neighbor(&self, link: LinkId) -> bool {
        self.neighbors.contains_key(&link)
    }

    /// Returns for how long messages have been able to reach the peer on `link`: the time since it became responsive,
    /// or since the end of this node's last long partition.
    pub fn get_uptime_s(&self, now: Instant, link: LinkId) -> f64 {
        self.neighbors.get(&link).filter(|neighbor| neighbor.is_usable).map_or(0.0, |neighbor| {
            now.get_seconds_since(neighbor.changed_at.max(self.rejoined_at.unwrap_or_default()))
        })
    }

    /// Returns whether a long partition of this node ended within the last `period_s`.
    pub fn has_rejoined(&self, now: Instant, period_s: f64) -> bool {
        self.rejoined_at.is_some_and(|time| now.get_seconds_since(time) < period_s)
    }

    pub fn add_neighbor(&mut self, now: Instant, link: LinkId, server: ServerId, profile: LinkProfile) {
        let neighbor = Neighbor {
            server,
            is_usable: true,
            has_sent_urgent_backlog: false,
            silent_since: None,
            remaining_silence_s: 0.0,
            heard_again_at: now,
            changed_at: now,
            routes: vec![Route::default(); self.trees.len()],
            advertised_routes: vec![Route::default(); self.trees.len()],
            grafts: self.trees.iter().map(|_| GraftHistory::default()).collect(),
            unstable_grafts: 0,
            load: Load::default(),
            advertised_load: Load::default(),
            next_summary_at: now,
            next_stall_at: now,
            recovery_end_times: vec![now.add_seconds(RECOVERY_S); self.trees.len()],
            rate_share: 1.0,
            acknowledged_position: 0,
            overdue_position: 0,
            marginal_shares: vec![0.0; self.trees.len()],
            own_rooms: IndexSet::default(),
            peer_rooms: IndexSet::default(),
        };
        self.neighbors.insert(link, neighbor);
        self.set_link_profile(link, profile);
        self.stale_trees = ALL_TREES;
    }

    /// Call it for each link that has a session or is being dialled, before [`Self::rebalance_trees`], and when a modem has changed.
    pub fn set_link_profile(&mut self, link: LinkId, profile: LinkProfile) {
        *self.links.entry(link).or_default() = profile;
    }

    pub fn remove_neighbor(&mut self, now: Instant, link: LinkId) {
        self.set_usable(now, link, false);
        self.neighbors.remove(&link);
        self.actions.retain(|action| action.get_link() != link);
        for tree in &mut self.trees {
            tree.children.remove(&link);
            tree.sent_interests.remove(&link);
        }
    }

    pub(super) fn set_usable(&mut self, now: Instant, link: LinkId, is_usable: bool) {
        let Some(neighbor) = self.neighbors.get_mut(&link).filter(|neighbor| neighbor.is_usable != is_usable) else {
            return;
        };
        (self.stale_trees, self.changed_trees) = (ALL_TREES, ALL_TREES);
        (neighbor.is_usable, neighbor.changed_at) = (is_usable, now);
        if !is_usable {
            self.record_absence(now, link);
            (0..self.trees.len()).for_each(|tree| self.abandon_link(now, tree, link));
        }
    }

    pub fn handle_load(&mut self, link: LinkId, load: Load) {
        self.actions.push(Action::SetFrameInterval(link, INTERVAL_SCALE.decode(load.frame_interval)));
        self.neighbors.entry(link).and_modify(|neighbor| neighbor.load = load);
    }

    pub fn handle_record(&mut self, now: Instant, link: LinkId, index: usize, record: TreeRecord) -> DecodeResult<()> {
        let (Some(neighbor), tree) = (self.neighbors.get_mut(&link), &mut self.trees[index]) else { return Ok(()) };
        self.stale_trees |= 1 << index;
        match record {
            TreeRecord::Root(None) => neighbor.routes[index] = Route::default(),
            TreeRecord::Root(Some((root, rank))) => {
                neighbor.routes[index] = Route { root: Some(root), rank, ..Route::default() };
            }
            TreeRecord::Rank(rank) => neighbor.routes[index].set_rank(rank),
            TreeRecord::Raise(rank) => neighbor.advertised_routes[index].requested_rank = rank,
            TreeRecord::Summary(summary) => neighbor.routes[index].summary = Some(summary),
            TreeRecord::Graft { servers, rooms } => {
                neighbor.peer_rooms.extend(&rooms);
                check_below("grafted room count", neighbor.peer_rooms.len() as u64, MAX_GRAFTED_ROOMS)?;
                let is_new_child = !tree.children.contains_key(&link);
                let child = tree.children.entry(link).or_default();
                child.interest.apply_graft(&servers, &rooms);
                child.rooms = child.interest.build_room_set(&self.federation);
                self.changed_trees |= 1 << index;
                if is_new_child {
                    // A child has no route of its own to offer, and advertises none until it prunes.
                    neighbor.routes[index] = Route::default();
                    self.refuse_if_overloaded(link, index);
                }
                self.report_moved_servers(now, link, index, &servers);
            }
            TreeRecord::Absent(servers) => {
                if let Some(child) = tree.children.get_mut(&link) {
                    child.interest.toggle_absent_servers(&servers);
                    child.rooms = child.interest.build_room_set(&self.federation);
                    self.changed_trees |= 1 << index;
                }
            }
            TreeRecord::Prune => {
                tree.children.remove(&link);
                self.changed_trees |= 1 << index;
            }
            TreeRecord::Moved(server) => self.handle_moved(now, index, server),
            TreeRecord::Refuse => self.undo_move(link, index),
            TreeRecord::Verify => tree.attachment.record_verify(link),
            TreeRecord::Confirm => tree.attachment.record_confirm(now, link),
        }
        Ok(())
    }
}
