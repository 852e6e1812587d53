//! Restores the trees after a restart of neighbouring servers, as in a power failure.
//!
//! Growing the trees again takes minutes, and each step makes `replication` request the logs anew. So a node saves its parent
//! and its children. If a saved neighbour says in its `Hello` that it has such a state too, the node grafts onto it at once, with the
//! subtree that it expects. If not, that neighbour has repaired its trees meanwhile, and the saved state of the link is dropped.
//!
//! A root that has restarted alone takes its tree back as soon as the subtrees of a majority have returned without another root.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::interest::Interest;
use super::neighbors::Route;
use super::tuning::{RESUME_HOLD_S, RESUME_TIMEOUT_S};
use super::{ALL_TREES, Forest};
use crate::config::Config;
use crate::message::{LinkId, RoomId, ServerId};
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::control::Root;

/// The link's index can change with the configuration, so the peer confirms it.
type SavedLink = (LinkId, ServerId);

/// This node's place in one tree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedTree {
    root: Option<Root>,
    depth: u32,
    rank: u32,
    /// With the rank that it had advertised.
    parent: Option<(SavedLink, u32)>,
    /// With the servers and the run-time rooms of their subtrees.
    children: Vec<(SavedLink, Vec<ServerId>, Vec<RoomId>)>,
}

/// The parts of the saved trees whose neighbours have not been heard from.
pub(super) struct Resumption {
    trees: Vec<SavedTree>,
    /// `None` until a neighbour has resumed.
    deadline: Option<Instant>,
}

impl Forest {
    /// Returns `None` while the state from before the start is the better one to keep.
    pub fn describe_tree(&self, index: usize) -> Option<SavedTree> {
        let (tree, get_link) = (&self.trees[index], |link: LinkId| (link, self.neighbors[&link].server));
        let children = self.list_children(index).map(|(link, child)| {
            (
                get_link(link),
                child.interest.list_servers().collect(),
                child.interest.joined_rooms.iter().copied().collect(),
            )
        });
        self.resumption.is_none().then(|| SavedTree {
            // A path through a net is found anew.
            root: tree.root.filter(|root| root.uplink.is_none()),
            depth: tree.depth,
            rank: tree.rank,
            parent: tree.parent.map(|link| (get_link(link), self.neighbors[&link].routes[index].rank)),
            children: children.collect(),
        })
    }

    /// Takes the results of [`Self::describe_tree`] from before the start. Returns the rooms that each subtree had.
    pub fn load_trees(&mut self, config: &Config, mut trees: Vec<SavedTree>) -> Vec<Arc<RoomSet>> {
        let is_configured = |&(link, peer): &SavedLink| config.links.get(link.0).is_some_and(|link| link.peer == peer);
        for tree in &mut trees {
            tree.children.retain(|(link, _, rooms)| is_configured(link) && rooms.iter().all(|room| room.is_created()));
            tree.parent.take_if(|(link, _)| !is_configured(link));
            tree.root
                .take_if(|root| root.capacity_class >= 32 || tree.parent.is_none() != (root.server == config.server));
        }
        if trees.iter().any(|tree| tree.parent.is_some() || !tree.children.is_empty()) {
            self.resumption = Some(Resumption { trees, deadline: None });
            self.probation.has_restarted = true;
        }
        (0..self.trees.len()).for_each(|index| self.update_interest(self.started_at, index));
        self.trees.iter().map(|tree| tree.rooms.clone()).collect()
    }

    /// Iterates over the links to the saved parents and children that have not been heard from.
    pub fn list_saved_links(&self) -> impl Iterator<Item = LinkId> {
        self.resumption.iter().flat_map(|resumption| &resumption.trees).flat_map(|tree| {
            let parent = tree.parent.iter().map(|&((link, _), _)| link);
            parent.chain(tree.children.iter().map(|&((link, _), ..)| link))
        })
    }

    /// Returns whether this node offers to resume, in the `Hello` of a new session.
    pub fn is_resuming(&self) -> bool {
        self.resumption.is_some()
    }

    /// Acts on the `Hello` of the neighbour on `link`, which has just been added.
    pub fn resume_link(&mut self, now: Instant, link: LinkId, is_peer_resuming: bool) {
        // If the first neighbour kept running, this node probably restarted alone.
        if let Some(resumption) =
            self.resumption.take_if(|resumption| !is_peer_resuming && resumption.deadline.is_none())
        {
            for (index, saved) in resumption.trees.iter().enumerate() {
                if let Some(((parent, _), _)) = saved.parent {
                    self.await_former_parent(now, index, parent);
                }
            }
            let was_root = |(_, saved): &(usize, SavedTree)| saved.root.is_some_and(|root| root.server == self.server);
            self.former_trees = resumption.trees.into_iter().enumerate().filter(was_root).collect();
        }
        let (Some(resumption), Some(neighbor)) = (&mut self.resumption, self.neighbors.get_mut(&link)) else { return };
        resumption.deadline.get_or_insert(now.add_seconds(RESUME_TIMEOUT_S));
        for (index, (saved, tree)) in resumption.trees.iter_mut().zip(&mut self.trees).enumerate() {
            saved.children.retain(|((child, _), ..)| is_peer_resuming || *child != link);
            let parent = saved.parent.take_if(|((parent, _), _)| *parent == link);
            let root = saved.root.take_if(|root| parent.is_some() || root.server == self.server);
            if root.is_none() || parent.is_some() && !is_peer_resuming {
                continue;
            }
            if let Some((_, rank)) = parent {
                neighbor.routes[index] = Route { root, rank, ..Route::default() };
            }
            (tree.root, tree.parent, tree.depth, tree.rank) = (root, parent.map(|_| link), saved.depth, saved.rank);
            (tree.hold_until, tree.attachment.had_majority_at) = (now.add_seconds(RESUME_HOLD_S), now);
        }
    }

    /// Makes this node the root of tree `index` again, if no other server can have replaced it.
    pub(super) fn reclaim_root(&mut self, now: Instant, index: usize) {
        let Some(saved) = self.former_trees.get(&index).filter(|_| self.trees[index].root.is_none()) else {
            return drop(self.former_trees.remove(&index));
        };
        // A neighbour sends its roots when it reads the `Hello`, so they arrive with the acknowledgement of that.
        let has_no_other_root = |link: &LinkId| {
            self.neighbors.get(link).is_some_and(|neighbor| {
                let root = neighbor.routes[index].root;
                neighbor.acknowledged_position > 0 && root.is_none_or(|root| root.server == self.server)
            })
        };
        let returned = saved.children.iter().filter(|((link, _), ..)| has_no_other_root(link));
        if self.is_majority(1 + returned.map(|(_, servers, _)| servers.len()).sum::<usize>()) {
            let tree = &mut self.trees[index];
            (tree.root, tree.depth, tree.rank, tree.attachment.had_majority_at) = (saved.root, 0, saved.rank, now);
            self.probation.has_restarted = false;
        }
    }

    /// Call it when a station on a net is heard by this node, whose links may never return.
    pub fn start_resumption_timeout(&mut self, now: Instant) {
        if let Some(resumption) = &mut self.resumption {
            resumption.deadline.get_or_insert(now.add_seconds(RESUME_TIMEOUT_S));
        }
    }

    /// Drops what the neighbours have not confirmed in time.
    pub(super) fn expire_resumption(&mut self, now: Instant) {
        if self.resumption.take_if(|resumption| resumption.deadline.is_some_and(|deadline| deadline <= now)).is_some() {
            self.stale_trees = ALL_TREES;
        }
    }

    /// Returns whether tree `index` waits for its saved parent, or for the first neighbour of its saved root.
    pub(super) fn awaits_resumption(&self, index: usize) -> bool {
        self.resumption.as_ref().is_some_and(|resumption| resumption.trees[index].root.is_some())
    }

    /// Adds to `interest` the subtrees of the saved children in tree `index` that have not grafted yet.
    pub(super) fn add_expected_children(&mut self, index: usize, interest: &mut Interest) {
        let Some(resumption) = &mut self.resumption else { return };
        let children = &mut resumption.trees[index].children;
        children.retain(|((link, _), ..)| !self.trees[index].children.contains_key(link));
        for (_, servers, rooms) in children {
            let mut expected = Interest::default();
            expected.apply_graft(servers, rooms);
            interest.union_with(&expected);
        }
    }
}
