//! The spanning trees: who this node's parent and children are in each, and what their subtrees subscribe to.
//!
//! [`Forest`] takes the neighbours' records and a [`LinkProfile`] of each link, and returns a list of [`Action`].
//! The trees only tell `replication` whom to ask. A transient loop or a second root costs time, never a message.

mod absence;
mod advertising;
mod attachment;
mod backlog;
mod balance;
mod cost;
mod election;
mod fades;
mod feasibility;
mod feedback;
mod grafts;
mod interest;
mod layout;
mod loads;
mod metric;
mod minority;
mod moves;
mod neighbors;
mod nets;
mod outages;
mod probation;
mod profile;
mod reattachment;
mod resume;
mod returning;
mod stalls;
mod superior_links;
#[cfg(test)]
mod tests;
mod traffic;
mod tuning;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use interest::Interest;
pub use layout::plan_layout;
use neighbors::Neighbor;
use profile::LinkProfiles;
pub use profile::{LinkProfile, ModemProfile};
pub use resume::SavedTree;
use smallvec::SmallVec;
use traffic::TrafficEstimate;

use crate::config::Config;
use crate::federation::Federation;
use crate::message::{LinkId, Message, MessageKind, RoomId, ServerId};
use crate::room_set::RoomSet;
use crate::status::TreeStatus;
use crate::time::Instant;
use crate::wire::control::{Record, Root, TreeRecord};

/// The bit set that contains every tree.
const ALL_TREES: u32 = u32::MAX;

pub type LinkList = SmallVec<[LinkId; 8]>;

/// What the trees ask of the link layer and of `replication`.
#[derive(Debug, PartialEq)]
pub enum Action {
    Send(LinkId, Record),
    /// Send `record`, and pass its stream position to [`Forest::record_graft_position`]. `is_first` makes this node a child.
    Graft {
        link: LinkId,
        tree: usize,
        record: TreeRecord,
        is_first: bool,
    },
    /// The parent on `link` is about to be replaced in `tree`.
    PrepareMove {
        link: LinkId,
        tree: usize,
    },
    /// The least seconds between frames that are not full, which the peer's modem can receive.
    SetFrameInterval(LinkId, f64),
    /// The seconds by which the link goes ahead of others on its shared modem.
    SetBacklogLead(LinkId, f64),
}

impl Action {
    fn get_link(&self) -> LinkId {
        let (Self::Send(link, _)
        | Self::Graft { link, .. }
        | Self::PrepareMove { link, .. }
        | Self::SetFrameInterval(link, _)
        | Self::SetBacklogLead(link, _)) = self;
        *link
    }
}

#[derive(Default)]
struct Child {
    interest: Interest,
    rooms: RoomSet,
    /// The rooms that this node would carry without this child.
    other_rooms: RoomSet,
    /// The traffic of `rooms`, and of those that are not in `other_rooms`.
    bps: f64,
    exclusive_bps: f64,
    /// A server of `interest` that has since joined another subtree, and when this node learned of that.
    moved_server: Option<(ServerId, Instant)>,
    /// Set while `interest` is outdated and the child cannot correct it; see `outages`.
    is_detached: bool,
}

#[derive(Default)]
struct Tree {
    root: Option<Root>,
    depth: u32,
    /// No descendant has a greater rank; see `feasibility`.
    rank: u32,
    parent: Option<LinkId>,
    /// The parent before a voluntary move, which keeps supplying until this time while the new path fills.
    previous_parent: Option<(LinkId, Instant)>,
    /// The stream position of the first `Graft` on the parent. The previous parent supplies until it is acknowledged, because
    /// requests that precede the `NameReply` would each need a `Name`.
    graft_position: u64,
    children: BTreeMap<LinkId, Child>,
    /// The interest of this node and its responsive children, and its rooms.
    interest: Interest,
    rooms: Arc<RoomSet>,
    /// The part of `rooms` that stands for this node's lost children; see `absence`.
    absent_rooms: Option<RoomSet>,
    minority: minority::Minority,
    /// The last parent that acknowledged a graft in a majority. See `returning`.
    confirmed_parent: Option<LinkId>,
    /// The estimated traffic of `rooms`.
    bps: f64,
    /// The weight of the servers elsewhere that wait for the origins in the subtree, in the unit of one receiver.
    origin_weight: f64,
    /// The same whatever the node's links are.
    uplink_weight: f64,
    /// The estimated size of the messages that the parent owes.
    backlog_bits: f64,
    /// The interest that each parent has been sent.
    sent_interests: BTreeMap<LinkId, Interest>,
    attachment: attachment::Attachment,
    /// No voluntary move happens before this time.
    hold_until: Instant,
    /// The recent moves, each fading with time. They raise the gain that a further move needs.
    move_penalty: f64,
    /// The modelled delay from the root.
    delay_s: f64,
}

impl Tree {
    fn list_parents(&self) -> LinkList {
        self.parent.into_iter().chain(self.previous_parent.map(|(link, _)| link)).collect()
    }
}

pub struct Forest {
    server: ServerId,
    federation: Arc<Federation>,
    capacity_class: u8,
    own_interest: Interest,
    /// What is behind this node's children on nets, and its path through its parent on one; see `nets`.
    attached: Interest,
    uplink: Option<crate::wire::net_frame::Path>,
    trees: Vec<Tree>,
    neighbors: BTreeMap<LinkId, Neighbor>,
    links: LinkProfiles,
    actions: Vec<Action>,
    absent_servers: Vec<absence::AbsentServer>,
    /// [`Config::carried_servers`], which are always listed as absent.
    carried_servers: Vec<ServerId>,
    /// When congestion last suspended the fetching for `absent_servers`, if that still holds.
    absences_suspended_at: Option<Instant>,
    probation: probation::Probation,
    resumption: Option<resume::Resumption>,
    /// By tree: its saved state, if this node was its root before it restarted alone and has had no root since.
    former_trees: BTreeMap<usize, SavedTree>,
    /// The servers that have not been retired.
    server_count: usize,
    traffic: TrafficEstimate,
    /// Bit sets of the trees whose inputs have changed, and of those that `replication` has to examine.
    stale_trees: u32,
    changed_trees: u32,
    /// The earliest `attachment.check_at` of all trees.
    next_check_at: Instant,
    started_at: Instant,
    rebalance_count: usize,
    /// A result of [`Self::get_outage_backlog_s`], and its time.
    outage_backlog: (f64, Instant),
    /// Since when [`Self::is_in_minority`] holds, and when it last ended after more than [`tuning::LONG_PARTITION_S`].
    minority_since: Option<Instant>,
    rejoined_at: Option<Instant>,
    /// The share of all servers whose live messages are delayed, as `admission` knows it.
    pub delayed_share: f64,
    /// Rises whenever a parent, a child or an interest may have changed.
    pub revision: u64,
    pub repair_count: u64,
    pub move_count: u64,
}

/// A single server is never a majority.
fn is_majority(server_count: usize, total_count: usize) -> bool {
    server_count * 2 > total_count.max(2)
}

impl Forest {
    pub fn new(now: Instant, config: &Config) -> Self {
        let mut own_interest = Interest::default();
        own_interest.apply_graft(&[config.server], &[]);
        let make_tree = || Tree { attachment: attachment::Attachment::new(now), ..Tree::default() };
        Self {
            server: config.server,
            federation: config.federation.clone(),
            capacity_class: election::compute_capacity_class(config),
            own_interest,
            attached: Interest::default(),
            uplink: None,
            trees: std::iter::repeat_with(make_tree).take(config.federation.tree_count).collect(),
            neighbors: BTreeMap::new(),
            links: BTreeMap::new(),
            actions: Vec::new(),
            absent_servers: Vec::new(),
            carried_servers: config.carried_servers.clone(),
            absences_suspended_at: None,
            probation: Default::default(),
            resumption: None,
            former_trees: BTreeMap::new(),
            server_count: config.federation.get_founder_count(),
            traffic: TrafficEstimate::new(config),
            stale_trees: ALL_TREES,
            changed_trees: 0,
            next_check_at: now,
            started_at: now,
            rebalance_count: 0,
            outage_backlog: (0.0, now),
            minority_since: None,
            rejoined_at: None,
            delayed_share: 0.0,
            revision: 0,
            repair_count: 0,
            move_count: 0,
        }
    }

    pub fn set_joined_rooms(&mut self, rooms: impl IntoIterator<Item = RoomId>) {
        self.own_interest.joined_rooms = rooms.into_iter().collect();
        self.stale_trees = ALL_TREES;
    }

    /// Sets the number of servers that have not been retired, of which a majority is more than half.
    pub fn set_server_count(&mut self, server_count: usize) {
        if std::mem::replace(&mut self.server_count, server_count) != server_count {
            self.stale_trees = ALL_TREES;
        }
    }

    pub fn is_majority(&self, server_count: usize) -> bool {
        is_majority(server_count, self.server_count)
    }

    /// Counts a live message of tree `index` toward the estimate of its room's traffic.
    pub fn record_message(&mut self, now: Instant, index: usize, message: &Message) {
        let rooms = &self.trees[index].rooms;
        if message.kind != MessageKind::Lineage && rooms.matches(message) {
            let mut candidates = [Some(message.room), message.room.get_urgent_alias()].into_iter().flatten();
            let room = candidates.find(|&room| rooms.contains(room)).unwrap_or(RoomId::UNDISCLOSED);
            self.traffic.record_message(now, index, room, message);
        }
    }

    pub fn get_room_bps(&self, room: RoomId) -> f64 {
        self.traffic.get_room_bps(room)
    }

    /// Returns when the node last saw a live message.
    pub fn get_traffic_time(&self) -> Option<Instant> {
        self.traffic.last_message_at
    }

    /// Acts on the inputs since the last call, and on the timers of `attachment`.
    pub fn apply_changes(&mut self, now: Instant) {
        self.expire_resumption(now);
        if self.stale_trees == 0 && now < self.next_check_at {
            return;
        }
        self.leave_stalled_parents(now);
        self.move_to_superior_links(now);
        let (stale_trees, mut updated_trees) = (std::mem::take(&mut self.stale_trees), Vec::new());
        for index in 0..self.trees.len() {
            if stale_trees >> index & 1 == 1 || self.trees[index].attachment.check_at <= now {
                self.update_detached_children(now, index);
                self.update_interest(now, index);
                self.update_attachment(now, index);
                updated_trees.push(index);
            }
        }
        if self.is_in_minority() != self.minority_since.is_some() && !self.absent_servers.is_empty() {
            self.stale_trees = ALL_TREES;
        }
        if self.is_in_minority() {
            self.minority_since.get_or_insert(now);
        } else if let Some(since) = self.minority_since.take() {
            let partition_s = now.get_seconds_since(since);
            self.probation.end_partition(now, partition_s);
            self.rejoined_at = if partition_s > tuning::LONG_PARTITION_S { Some(now) } else { self.rejoined_at };
        }
        self.next_check_at = self.trees.iter().map(|tree| tree.attachment.check_at).min().unwrap_or(Instant::NEVER);
        for index in updated_trees {
            self.send_grafts(index);
            self.advertise_root(index);
            self.update_rank(index);
            self.answer_verifications(index);
        }
        self.advertise_stalls(now);
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn get_timeout(&self) -> Instant {
        if self.stale_trees != 0 {
            return Instant::default();
        }
        self.next_check_at
    }

    fn list_children(&self, index: usize) -> impl Iterator<Item = (LinkId, &Child)> {
        self.trees[index]
            .children
            .iter()
            .map(|(&link, child)| (link, child))
            .filter(|(link, child)| self.neighbors[link].is_usable && !child.is_detached)
    }

    pub fn take_changed_trees(&mut self) -> u32 {
        self.revision += u64::from(self.changed_trees != 0);
        std::mem::take(&mut self.changed_trees)
    }

    /// Returns the links from which the messages of `origin` come, and whether they come unfiltered from children.
    pub fn find_suppliers(&self, index: usize, origin: ServerId) -> (LinkList, bool) {
        if origin == self.server {
            (LinkList::new(), true)
        } else if self.is_in_subtree(index, origin) {
            let holders = self.list_children(index).filter(|(_, child)| child.interest.contains_server(origin));
            (holders.map(|(link, _)| link).collect(), true)
        } else {
            (self.get_supplying_parent(index).into_iter().collect(), false)
        }
    }

    /// Returns whether this node's subtree in tree `index` has a majority. A root's claim of one outlasts that by minutes.
    pub fn has_majority_in_subtree(&self, index: usize) -> bool {
        self.is_majority(self.trees[index].interest.count_servers())
    }

    pub fn is_in_subtree(&self, index: usize, server: ServerId) -> bool {
        self.trees[index].interest.contains_server(server)
    }

    pub fn list_subtree_servers(&self, index: usize) -> impl Iterator<Item = ServerId> {
        self.trees[index].interest.list_servers()
    }

    pub fn get_root(&self, index: usize) -> Option<Root> {
        self.trees[index].root
    }

    pub fn get_parent(&self, index: usize) -> Option<LinkId> {
        self.trees[index].parent
    }

    /// During a move, this is still the old parent.
    pub fn get_supplying_parent(&self, index: usize) -> Option<LinkId> {
        self.trees[index].previous_parent.map(|(link, _)| link).or(self.trees[index].parent)
    }

    /// Returns the links to the supplying parent and the responsive children.
    pub fn list_tree_links(&self, index: usize) -> LinkList {
        self.get_supplying_parent(index).into_iter().chain(self.list_children(index).map(|(link, _)| link)).collect()
    }

    fn is_in_own_subtree(&self, index: usize) -> bool {
        // A detached child counts, since a `Moved` that circles in a loop keeps it detached.
        let mut children = self.trees[index].children.iter().filter(|(link, _)| self.neighbors[link].is_usable);
        children.any(|(_, child)| child.interest.contains_server(self.server))
    }

    pub fn is_parent(&self, link: LinkId) -> bool {
        self.trees.iter().any(|tree| tree.parent == Some(link))
    }

    /// Returns whether no tree of this node spans more than half of the servers.
    pub fn is_in_minority(&self) -> bool {
        !self.trees.iter().any(|tree| tree.root.is_some_and(|root| root.has_majority))
    }

    fn is_in_long_partition(&self, now: Instant) -> bool {
        self.minority_since.is_some_and(|since| now.get_seconds_since(since) > tuning::LONG_PARTITION_S)
    }

    pub fn are_all_trees_in_majority(&self) -> bool {
        self.trees.iter().all(|tree| tree.root.is_some_and(|root| root.has_majority))
    }

    pub fn get_status(&self) -> Vec<TreeStatus> {
        let describe_tree = |(index, tree): (usize, &Tree)| TreeStatus {
            root: tree.root.map(|root| root.server),
            parent: tree.parent,
            children: self.list_children(index).map(|(link, _)| link).collect(),
            depth: tree.depth,
        };
        self.trees.iter().enumerate().map(describe_tree).collect()
    }
}
