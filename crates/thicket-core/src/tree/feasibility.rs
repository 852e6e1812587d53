//! Orders the nodes of a tree, so that a change of parent under the same root cannot form a loop.
//!
//! Each node has a *feasibility rank*, which only rises while it keeps its root and never exceeds the rank that a parent has
//! advertised. No descendant thus has a greater rank, and a neighbour that has advertised one is a *feasible* parent,
//! however old that record is. A node that prefers another neighbour asks it to raise its rank. The request climbs only
//! to the first ancestor whose rank is great enough.

use super::tuning::*;
use super::{Action, Forest, LinkProfile};
use crate::message::LinkId;
use crate::wire::control::{Record, TreeRecord};

/// Returns the rank of a node that takes a new root from a parent whose link has `profile`.
pub(super) fn compute_initial_rank(profile: &LinkProfile, parent_rank: u32) -> u32 {
    parent_rank.saturating_sub((MIN_RANK_STEP + RANK_STEP_BITS / profile.sustained_bps) as u32)
}

impl Forest {
    pub(super) fn is_feasible(&self, index: usize, link: LinkId) -> bool {
        self.neighbors[&link].routes[index].rank > self.trees[index].rank
    }

    /// Asks the neighbour on `link` for a rank that makes it feasible.
    pub(super) fn request_feasibility(&mut self, index: usize, link: LinkId) {
        // Two nodes that ask each other at the same time would otherwise arrive at equal ranks again.
        let step = 1 + u32::from(self.server < self.neighbors[&link].server);
        self.request_rank(index, link, self.trees[index].rank.saturating_add(step));
    }

    fn request_rank(&mut self, index: usize, link: LinkId, rank: u32) {
        let Some(route) = self.neighbors.get_mut(&link).map(|neighbor| &mut neighbor.routes[index]) else { return };
        if rank > route.rank.max(route.requested_rank) {
            route.requested_rank = rank;
            self.actions.push(Action::Send(link, Record::Tree(index, TreeRecord::Raise(rank))));
        }
    }

    /// Raises the rank as far as neighbours have asked and the parents allow, and asks the parent for the rest.
    pub(super) fn update_rank(&mut self, index: usize) {
        let tree = &self.trees[index];
        if tree.root.is_none() {
            return;
        }
        let (mut required_rank, mut is_for_child) = (tree.rank, false);
        for (link, neighbor) in self.neighbors.iter() {
            let route = neighbor.advertised_routes[index];
            if route.root == tree.root && route.requested_rank > tree.rank {
                required_rank = required_rank.max(route.requested_rank);
                is_for_child |= tree.children.contains_key(link);
            }
        }
        let parent_rank = tree.list_parents().iter().map(|link| self.neighbors[link].routes[index].rank).min();
        let max_rank =
            if self.is_root(index) { required_rank.saturating_add(2 * ROOT_RANK) } else { parent_rank.unwrap_or(0) };
        // The margin lets the subtree answer further requests by itself.
        let margin = if is_for_child { max_rank.saturating_sub(required_rank) / 2 } else { 0 };
        let tree = &mut self.trees[index];
        tree.rank = tree.rank.max(max_rank.min(required_rank + margin));

        for (&link, neighbor) in self.neighbors.iter_mut() {
            let route = &mut neighbor.advertised_routes[index];
            let is_answer = route.rank < route.requested_rank && route.requested_rank <= tree.rank;
            if route.root == tree.root && (is_answer || tree.rank < route.rank && !self.links[&link].is_mailbox) {
                route.set_rank(tree.rank);
                self.actions.push(Action::Send(link, Record::Tree(index, TreeRecord::Rank(tree.rank))));
            }
        }
        // This also restores the order if the parent's rank has fallen because it lost and regained the root.
        if let Some(parent) = tree.parent {
            self.request_rank(index, parent, required_rank);
        }
    }
}
