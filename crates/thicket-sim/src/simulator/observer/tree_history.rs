//! Tracks when each node's tree links and rooms last changed, which decides whether a path counts as healthy.

use std::iter;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use thicket_core::{Audience, Federation, LinkId, LogId, MAX_TREE_COUNT, MessageId, Placement, ServerId};

use crate::link_model::Arrival;
use crate::scenario::{MICROSECONDS_PER_SECOND, Scenario};

/// A path counts as healthy this long after the last change of its tree at any of its nodes.
pub(super) const SETTLING_TIME_US: u64 = 300 * MICROSECONDS_PER_SECOND;
/// The same while control records are pending.
pub const MAX_SETTLING_TIME_US: u64 = 900 * MICROSECONDS_PER_SECOND;

/// A node after a commit.
pub struct TreeSample {
    /// Every tree, or none if no tree has changed since the previous sample.
    pub changed_trees: Vec<TreeLinks>,
    /// By tree, the rooms of the node's subtree.
    pub room_counts: SmallVec<[u32; 16]>,
    /// The bit set of the trees with a link on which control records are unacknowledged. Empty once all have settled.
    pub pending_trees: u32,
}

pub struct TreeLinks {
    /// An index in the scenario's links.
    pub parent_link: Option<usize>,
    pub children: Vec<LinkId>,
    /// The indexes of the servers in the node's subtree.
    pub subtree: FixedBitSet,
}

#[derive(Clone, Copy)]
pub(super) struct TreeHop {
    pub link: usize,
    pub from: usize,
    pub to: usize,
}

/// The latest observation of one node in one tree.
#[derive(Clone, Default)]
struct TreeNode {
    /// An index in the scenario's links.
    parent_link: Option<usize>,
    children: Vec<LinkId>,
    links_changed_us: u64,
    parent_changed_us: u64,
    /// From when paths through the node are healthy, unless its links change again.
    settled_us: u64,
    /// Whether control records are unacknowledged on a link of the tree.
    has_pending_records: bool,
    /// When a node of the subtree last showed a directory record, or a new descendant added rooms.
    rooms_changed_us: u64,
    /// When a node of the subtree last gained a child.
    child_added_us: u64,
    room_count: u32,
    /// For each origin of the tree that has been in the node's subtree: when the node learned that it left, if it has.
    departures_us: FxHashMap<ServerId, Option<u64>>,
}

pub(super) struct TreeHistory<'a> {
    scenario: &'a Scenario,
    /// By node and tree.
    tree_nodes: Vec<Vec<TreeNode>>,
    federation: Arc<Federation>,
    redundancy: usize,
    /// The placement of each log with a message, and from when its messages are checked.
    logs: FxHashMap<LogId, (Placement, u64)>,
    /// Each origin that has sent, with the tree offset of each of its logs.
    tree_offsets: FxHashSet<(ServerId, u8)>,
    /// When each node was last observed.
    observed_us: Vec<u64>,
}

impl<'a> TreeHistory<'a> {
    pub(super) fn new(scenario: &'a Scenario, federation: Arc<Federation>, redundancy: usize) -> Self {
        Self {
            scenario,
            tree_nodes: vec![
                vec![TreeNode { settled_us: SETTLING_TIME_US, ..Default::default() }; MAX_TREE_COUNT];
                scenario.nodes.len()
            ],
            federation,
            redundancy,
            logs: FxHashMap::default(),
            tree_offsets: FxHashSet::default(),
            observed_us: vec![0; scenario.nodes.len()],
        }
    }

    /// Records a send in `log`. A log that is not its origin's first needs time to be requested, like a tree that has changed.
    pub(super) fn record_send(&mut self, now_us: u64, log: LogId, placement: Placement) {
        let is_first = self.tree_offsets.insert((log.origin, placement.tree_offset))
            && placement
                == Placement { audience: Audience::get_initial(&self.federation, log.origin), ..Placement::default() };
        self.logs.entry(log).or_insert((placement, if is_first { 0 } else { now_us + SETTLING_TIME_US }));
    }

    /// Returns whether the messages of `log` also wait for those of other logs.
    pub(super) fn is_stripe(&self, log: LogId) -> bool {
        self.logs.get(&log).is_some_and(|(placement, _)| placement.last_stripe > 0)
    }

    fn get_tree(&self, log: LogId, replica: usize) -> usize {
        self.federation.get_log_tree(
            log.origin,
            self.logs.get(&log).map_or(0, |(placement, _)| placement.tree_offset),
            replica,
        )
    }

    /// Iterates over what is known of `node` in each tree that carries message `id`.
    fn list_tree_nodes(&self, node: usize, id: MessageId) -> impl Iterator<Item = &TreeNode> {
        let get_tree = move |replica| self.get_tree(id.log, replica);
        (0..self.redundancy).map(move |replica| &self.tree_nodes[node][get_tree(replica)])
    }

    pub(super) fn is_parent_link(&self, node: usize, id: MessageId, link: usize) -> bool {
        self.list_tree_nodes(node, id).any(|tree_node| tree_node.parent_link == Some(link))
    }

    /// Returns whether a tree of message `id` leads away from its origin over the link and in the direction of `arrival`.
    pub(super) fn is_tree_hop(&self, id: MessageId, &Arrival { link, from, to, .. }: &Arrival) -> bool {
        (0..self.redundancy).map(|replica| self.get_tree(id.log, replica)).any(|tree| {
            let has_origin_below = |node| {
                let ancestors = iter::successors(Some(id.log.origin.0.into()), |&node| self.get_parent(node, tree));
                ancestors.take(self.tree_nodes.len()).any(|ancestor| ancestor == node)
            };
            self.tree_nodes[from][tree].parent_link == Some(link) && has_origin_below(from)
                || self.tree_nodes[to][tree].parent_link == Some(link) && !has_origin_below(to)
        })
    }

    pub(super) fn is_settled(&self, node: usize, id: MessageId, sent_us: u64) -> bool {
        self.logs.get(&id.log).is_none_or(|&(_, settled_us)| settled_us <= sent_us)
            && self.list_tree_nodes(node, id).all(|tree_node| tree_node.settled_us <= sent_us)
    }

    /// Returns when `path` settled, if a parent change on it took the origin out of the subtree of one of its nodes. That
    /// node learns of it over the origin's old branch, which is not on the path.
    pub(super) fn find_departure_end_us(&self, id: MessageId, path: &[usize]) -> Option<u64> {
        let find_end_us = |replica| {
            let tree_nodes = path.iter().map(|&node| &self.tree_nodes[node][self.get_tree(id.log, replica)]);
            let limit_us =
                tree_nodes.clone().map(|tree_node| tree_node.parent_changed_us).max()? + MAX_SETTLING_TIME_US;
            let departures_us = tree_nodes.filter_map(|tree_node| *tree_node.departures_us.get(&id.log.origin)?);
            departures_us.max().map(|departure_us| limit_us.min(departure_us))
        };
        (0..self.redundancy).filter_map(find_end_us).max()
    }

    fn get_parent(&self, node: usize, tree: usize) -> Option<usize> {
        Some(self.scenario.links[self.tree_nodes[node][tree].parent_link?].get_peer(node))
    }

    /// Returns the hops from the origin of `id` to `node` along its first tree, if that path had settled at `sent_us`.
    pub(super) fn find_settled_hops(&self, id: MessageId, node: usize, sent_us: u64) -> Option<Vec<TreeHop>> {
        let tree = self.get_tree(id.log, 0);
        let [mut upward, mut downward] = [id.log.origin.0.into(), node].map(|start| {
            let ancestors = iter::successors(Some(start), |&node| self.get_parent(node, tree));
            Vec::from_iter(ancestors.take(self.tree_nodes.len()))
        });
        let top = *upward.iter().find(|ancestor| downward.contains(ancestor))?;
        for nodes in [&mut upward, &mut downward] {
            nodes.truncate(nodes.iter().position(|&node| node == top)?);
        }
        let nodes = [&upward[..], &[top], &downward[..]].concat();
        let is_settled = nodes.iter().all(|&node| self.is_settled(node, id, sent_us))
            && self.find_departure_end_us(id, &nodes).is_none_or(|end_us| end_us <= sent_us);
        let build_hop = |child: usize, is_upward| {
            let (link, parent) = (self.tree_nodes[child][tree].parent_link?, self.get_parent(child, tree)?);
            let (from, to) = if is_upward { (child, parent) } else { (parent, child) };
            Some(TreeHop { link, from, to }).filter(|_| is_settled)
        };
        let upward = upward.iter().map(|&child| build_hop(child, true));
        upward.chain(downward.iter().rev().map(|&child| build_hop(child, false))).collect()
    }

    /// If `path`, from the receiver to the origin, lies in no single tree, returns when the tree of its last hop settled
    /// after a move of an ancestor of the origin. Such a move reverses the direction in which links carry the origin's log.
    pub(super) fn find_reversal_end_us(&self, id: MessageId, path: &[usize]) -> Option<u64> {
        let has_path = |tree, path: &[usize]| {
            let is_parent = |child, parent| self.get_parent(child, tree) == Some(parent);
            path.windows(2).all(|ends| is_parent(ends[0], ends[1]) || is_parent(ends[1], ends[0]))
        };
        let mut trees = (0..self.redundancy).map(|replica| self.get_tree(id.log, replica));
        if self.redundancy == 1 || trees.clone().any(|tree| has_path(tree, path)) {
            return None;
        }
        let tree = trees.find(|&tree| has_path(tree, &path[..2]))?;
        let ancestors = iter::successors(Some(id.log.origin.0.into()), |&node| self.get_parent(node, tree));
        ancestors
            .take(self.tree_nodes.len())
            .map(|node| self.tree_nodes[node][tree].parent_changed_us + SETTLING_TIME_US)
            .max()
    }

    /// Returns the bit set of the replicas whose filtered range has to arrive with the message: those whose tree has the link
    /// of `arrival`, unless the rooms of that edge have changed. The sender then has to request that range first.
    pub(super) fn find_ordered_replicas(&self, id: MessageId, sent_us: u64, arrival: &Arrival) -> u32 {
        let ends = self.list_tree_nodes(arrival.from, id).zip(self.list_tree_nodes(arrival.to, id));
        ends.enumerate().fold(0, |replicas, (replica, (sender, receiver))| {
            let is_ordered = if receiver.parent_link == Some(arrival.link) {
                receiver.rooms_changed_us + SETTLING_TIME_US <= sent_us
            } else {
                sender.parent_link == Some(arrival.link) || self.redundancy == 1
            };
            replicas | u32::from(is_ordered) << replica
        })
    }

    /// Records that `node` showed a directory record, which may change its subscriptions and those of its ancestors.
    pub(super) fn record_room_change(&mut self, now_us: u64, node: usize) {
        (0..MAX_TREE_COUNT)
            .for_each(|tree| self.set_ancestor_times(now_us, node, tree, |observed| &mut observed.rooms_changed_us));
    }

    /// Sets a field of `node` and of its ancestors to `now_us`.
    fn set_ancestor_times(&mut self, now_us: u64, node: usize, tree: usize, get_field: fn(&mut TreeNode) -> &mut u64) {
        let mut ancestor = node;
        while std::mem::replace(get_field(&mut self.tree_nodes[ancestor][tree]), now_us) != now_us
            && let Some(parent) = self.get_parent(ancestor, tree)
        {
            ancestor = parent;
        }
    }

    /// If `node` has not been observed since `start_us`, the end of a fault, takes its trees as changed at that time.
    pub(super) fn resume_observation(&mut self, start_us: u64, node: usize) {
        if self.observed_us[node] >= start_us {
            return;
        }
        for observed in &mut self.tree_nodes[node] {
            (observed.links_changed_us, observed.parent_changed_us) = (start_us, start_us);
            (observed.settled_us, observed.rooms_changed_us) = (start_us + SETTLING_TIME_US, start_us);
        }
    }

    pub(super) fn record_node(&mut self, now_us: u64, node: usize, sample: &TreeSample) {
        for (index, tree) in sample.changed_trees.iter().enumerate() {
            let observed = &mut self.tree_nodes[node][index];
            let has_new_child = tree.children.iter().any(|child| !observed.children.contains(child));
            let parent_link = tree.parent_link;
            if parent_link != observed.parent_link {
                observed.parent_changed_us = now_us;
            }
            if parent_link != observed.parent_link || tree.children != observed.children {
                (observed.parent_link, observed.children) = (parent_link, tree.children.clone());
                (observed.links_changed_us, observed.settled_us) = (now_us, now_us + SETTLING_TIME_US);
            }
            let default_offsets = (0..self.scenario.nodes.len() as u16).map(|server| (ServerId(server), 0));
            let uses_tree = |&(server, offset): &(ServerId, u8)| {
                (0..self.redundancy).any(|replica| self.federation.get_log_tree(server, offset, replica) == index)
            };
            for (origin, _) in default_offsets.chain(self.tree_offsets.iter().copied()).filter(uses_tree) {
                if tree.subtree.contains(origin.0.into()) {
                    observed.departures_us.insert(origin, None);
                } else if let Some(departure_us) = observed.departures_us.get_mut(&origin) {
                    departure_us.get_or_insert(now_us);
                }
            }
            if has_new_child {
                self.set_ancestor_times(now_us, node, index, |observed| &mut observed.child_added_us);
            }
        }
        for (observed, &room_count) in self.tree_nodes[node].iter_mut().zip(&sample.room_counts) {
            if std::mem::replace(&mut observed.room_count, room_count) < room_count
                && now_us < observed.child_added_us + MAX_SETTLING_TIME_US
            {
                observed.rooms_changed_us = now_us;
            }
        }
        let previous_us = std::mem::replace(&mut self.observed_us[node], now_us);
        let tree_nodes = self.tree_nodes[node].iter_mut().enumerate();
        for (index, observed) in tree_nodes.filter(|(_, observed)| observed.settled_us >= previous_us) {
            // Records that are pending at the end of the settling time extend it until none is pending.
            if observed.has_pending_records {
                observed.settled_us =
                    now_us.clamp(observed.settled_us, observed.links_changed_us + MAX_SETTLING_TIME_US);
            }
            observed.has_pending_records = sample.pending_trees >> index & 1 == 1;
        }
    }
}
